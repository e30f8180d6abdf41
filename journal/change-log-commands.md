# The change log holds commands

## Problem

An entry held the whole value of a key, such as a model's price history, and the highest version won. A command on a
restored store thus hid a lost one that returned later. Each kind of value had its own merge: one for prices, which
inferred the command from two histories, one for enrolments, and one for revocations. Live changes had a third code path.
About 15 bug files are orders of arrival that one of them missed. No entry said who made it.

## Design

An entry is a typed command with its operator's name. `apply_command` is free of I/O and total. A live change applies it to
the stored state. An adoption replays the whole log in version order, and writes the difference. So the result depends
only on the set of entries. Three rules keep the safe side whatever the order: a token keeps its earliest expiry, a floor
falls only by a command that names a value at least as high as the present one, and the pool is never empty.

The envelope is unchanged, so members' files need no migration. Commands are signed under another statement, because a
coordinator of 0.3.4 on its own backup would take their key for a model's name.

| Option | Verdict |
|---|---|
| One entry for each request | One signature for 4,000 firms. But the operator's copy could not drop superseded weights, and daily imports would reach its limit of 32 MiB in about 80 days (estimated) |
| Undo and redo from the earliest lost entry | Needs an inverse for each command, to save the 0.1 s below |
| **One entry for each command, and a full replay (chosen)** | |

## Measurements

4,000 firms, of which 100 are removed, on SQLite. CPU seconds in three alternating runs, and SQL statements:

| | 0.3.4 | Commands |
|---|---|---|
| Adopt all 4,200 lost entries | 4.14, 3.97, 4.22; 17,120 | 0.24, 0.27, 0.39; 19 |
| Adopt one more | 0.020, 0.027, 0.031; 11 | 0.08, 0.09, 0.11; 13 |
| Import the firms | 0.47, 0.31, 0.42; 11 | 0.38, 0.45, 0.42; 14 |
| Revoke one firm | 0.006, 0.003, 0.005; 17 | 0.06, 0.10, 0.09; 17 |
| Set a price | 0.005, 0.003, 0.004; 12 | 0.003, 0.005, 0.005; 12 |

A member's change reads all members, which is the price of one code path. With 20 round trips, an adoption no longer needs
a timeout that grows with its input, nor the alarm that a long one committed in advance; both are deleted.

`test_stores_converge_whatever_the_order_and_the_subsets_of_deliveries` sends 80 random requests to two copies of a store,
delivers random subsets of the log meanwhile, and at the end all entries to three stores. After each step, the tables must
equal a replay of the log. Its first version drew at most 25 requests with Hypothesis, and passed with four of five
deliberate faults in `commands.py`. The present one fails on four, and the migration tests on the fifth. It also found a real fault: one token under two names, on two stores, made the replay
drop a member's row and the adoption fail on a unique key. It then converged on 300 seeds; 20 run in CI.

## The baseline

A store's first entries are its state at creation or migration. They have version 0, so they rank below every command and
raise no alarm. They are signed entries, and not a column, so that changes which release 0.2 never logged return to an
older disk. Of two baselines, that of the store with the later activity counts.

- Replaying the earlier entries over the baseline failed on paper: a logged revocation would end a later token, and a
  coordinator of 0.2 can have changed a logged key. So the baseline names, for each key, the last entry that it includes.
  That first dropped the period of a price entry of 0.3 that was lost, and returned only after the upgrade and behind a later
  one. Such an entry holds its whole history, so its price is now inserted if the baseline's history starts like it and goes
  on only later. A backdated price would have changed that start.
- My first date for a baseline was capped at the present, which let an old disk with a future time outrank the current
  store. Future times are now ignored.
- The first member baseline ended the grace period of a token that an earlier baseline held as current. It now carries the
  expiries.

## URLs

`SetUrl` is the one command that members interpret. They add to and remove from their credential's URLs, so a firm's own
proxy stays. Members send their tokens there, so `url add` first checks, without a token, that this federation answers, and
the store adopts a URL from no member: a leaked signing key and one token would otherwise collect every token.

## Revocations from a node with a lost token

If a restore loses both a revocation and the token of the node that holds it, that node could raise the alarm but return
nothing. It now posts its revocations without a token. The coordinator takes only those of tokens that it holds as valid.
Their digests are in no member's log, so a leaked signing key alone revokes nothing.
