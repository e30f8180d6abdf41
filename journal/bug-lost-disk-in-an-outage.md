# A disk that is lost during an outage of the store takes its usage and audit records

**Found by** a review. It is open.

**How it shows.** A node answers while it is cut off, and then loses its disk. Those calls have no record.

**Why no rule avoids it.** A node that is cut off from every other machine gets a request. In one history its disk survives
and it must answer, because an outage of the store fails no request. In another the disk is lost a second later, and it must refuse,
because an answer needs a lasting record. It cannot tell them apart, and has no second place for a copy.

Copies on the other gateways were considered. They would help only while the store alone is down, and would need their own
membership, erasure and expiry, which is what the replicated store has.

**Test.** `test_usage_of_an_outage_outlasts_the_loss_of_its_disk` passes where a gap suffices, and is expected to fail otherwise.
