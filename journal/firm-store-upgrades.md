# Upgrades of the firm store

**Problem.** The store created missing tables, but could not change one. Several fixes needed columns, and any number of a firm's processes may start at once.

| Option | Why not, or why |
|---|---|
| Alembic, as in the coordinator | One history for all topics, so each process would import and create all of them. A lone router uses one or two |
| A command that the operator runs | A lone node has no operator, and a forgotten command is an outage |
| **Each topic upgrades in its first transaction, under the schema lock** | It already creates its tables there. Both dialects roll DDL back, so a kill leaves the old version whole |

An upgrade adds the tables, columns and indexes that the topic's metadata has and the store lacks, and then runs the topic's steps for rows and removals. A test compares an upgraded
store of 0.4.0 with a new one, column by column, on both dialects. Another lets six processes race after a failed upgrade.

All topics have the same version, so that 0.4.0 refuses the store as a whole. The price is that a firm upgrades its processes together, and that a command which only reads also upgrades.
