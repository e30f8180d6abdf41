# A gateway that started with a wrong clock and a slow or absent store lost its usage

**Found by** an independent tester.

**How it showed.** A gateway started 40 days behind, and was cut off from its shared store for 10 s. Its 30 answers were dated in an
earlier month, and another worker deleted them as expired. The report lacked them, without a gap. A round trip of 0.1 s lost the first 9.

**Cause.** Until a reading of the store's clock had taken under 1 s, the [reference](usage-clock.md) was the wrong clock itself.

**Fix.** Until the store answers, a lone node's rules apply. A recent record in the node's sent logs
decides between the wall clock and the coordinator's. A slow reading no longer counts for nothing: the store read its clock during the call, and
the reference moves into that interval.

Following the coordinator alone was rejected, because a step of its clock would then misdate each gateway that starts in an outage.

**A review.** The first fix took the files' modification times. A second tester (a model) showed that these share the error if the clock was already wrong in the earlier run, or
when the directory was copied: 20 of 20 answers were misdated. A record has the corrected time. A node without one takes the modification time of its writers' markers, which
they now set to the corrected time.

**Still the wall clock.** A clock that starts ahead dates calls until the store or the coordinator has answered, because that equals a downtime.

**Cost.** At a worker's start, one `stat` for each sent log, and a read of up to 512 KiB of each until one has a record.

**Tests.** `test_start_without_the_store_outvotes_one_wrong_clock` and `test_slow_reading_of_the_stores_clock_corrects_a_new_node`.
