# One damaged file gave 503 during an outage

**Found by** a review of the docs (by a model).

**How it showed.** A node whose latest table file was damaged or lost did not start until a coordinator answered. A damaged block
list gave 503 although its other copy was intact.

**Cause.** The table had one copy. The second block list could not be trusted alone, because `router block` did not write it.

**Fix.** The follower keeps a copy of the table in force beside the second floor, and a start uses it if it verifies and is at or
above the floors. `router block` writes both lists, so an intact one replaces a damaged one. A missing list does not count as
intact.

**Cost.** The floor directory, which is in memory by default, holds one table.

**Test.** `test_lost_table_is_replaced_by_its_copy_during_an_outage`, `test_damaged_block_list_is_replaced_by_the_intact_one` and
`test_node_without_an_intact_block_list_answers_nothing`.
