# A disk that is lost during an outage of the store takes its usage and audit records

**Found by** a review. It is inherent.

**How it shows.** A node answers while it is cut off, and then loses its disk. Those calls have no record.

**Why no rule avoids it.** A node that is cut off from every other machine gets a request. In one history its disk survives
and it must answer, because an outage of the store fails no request. In another the disk is lost a second later, and it must refuse,
because an answer needs a lasting record. It cannot tell them apart, and has no second place for a copy.

Copies on the other gateways were considered. They would help only while the store alone is down, and would need their own
membership, erasure and expiry, which is what the replicated store has.

**Verdict of a second model, which did not write this.** Agreed. The histories are equal until after the answer, and two promises
demand opposite answers. The argument covers a node that is cut off. If only the store is down, a copy on a peer could save the
records, but a node's only link is to the store, so it cannot tell that case from the first, and `docs/guarantees.md` promises
recovery only while a copy exists. The limit is there now.

**Tests.** `test_usage_of_an_outage_is_a_gap_after_the_loss_of_its_disk`, and for the audit log
`test_lost_disk_leaves_its_decisions_replayable_with_a_gap_at_their_end`.
