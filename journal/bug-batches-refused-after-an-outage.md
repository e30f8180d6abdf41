# Batches failed for 30 s after an outage of the firm store

**Found by** an independent tester.

**How it showed.** One client sent 50,000 rows every 3 s, and the node's link to the store had about 200 Mbit/s. The store was down
for 50 s. Once it was back, three batches in a row raised `RetryLaterError`.

**Cause.** A long upload lowers the batches' rate, because it shows that they have outrun the store. The backlog of an outage
did that too, down to 2,048 rows a second. One batch then kept the worker behind for 24 s, even if the rate recovered.

**Fix.** The follower records the outage. Until an upload is short again, batches keep half of the store's rate. A worker also
reads the rate before it refuses a batch, and its earlier batches drain at a higher rate, or at once if the store is down.
The same client then got every batch, within 2.3 s.

**Cost.** Under full load, an outage's backlog takes up to twice as long to reach the store.

**Tests.** `test_backlog_of_an_outage_leaves_batches_half_of_the_stores_rate` and
`test_batch_at_a_low_rate_drains_at_a_later_higher_one`.
