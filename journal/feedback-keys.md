# The key of a feedback row's digests

## Problem

A row has the allowed words of its text, the [digest](feedback-excerpts.md) of the whole text, and 6 to 8 bits for each name. The words leave only the names open, so each guess cost one fast hash.
Feedback is the one part of a node that the firm is told to copy: into its log, to another machine, and into backups.

The client needs the digest to know a row and a logged text for one query, and the name hashes to link a matter's unlabeled rows. So whoever has all of the client's inputs can run it on a guess.
The aim is that the rows alone are not enough.

## Options

| Option | Outcome |
|---|---|
| Store neither | A row and its logged text would be two queries with one vector, and would count twice toward a floor. An unlabeled matter's facts would reach the operator |
| A digest that ignores names | Templated queries of different parties become one query, and one erasure takes them all |
| A digest of 8 bits | It still raises the odds of a right guess 256-fold, and merges queries |
| A keyed hash, with a secret in the credentials | The operator issues those, a firm's nodes can have different ones, and existing files lack the field |
| A keyed hash, with the key of the decision IDs | A new token changes it, so one text would get two digests. The client would also hold a key that an erasure must reach |
| Encrypt to a public key of the client | No node could read its own rows. But the client's key reaches a node only with its first delivery, and a lost state directory would lose every digest |
| **Encrypt with a random key that stays beside the rows' directory or table** | Chosen |

Earlier I had looked for one secret that reaches every node *before its first decision*. That was the wrong requirement. With encryption in place of a keyed hash, nodes need not agree on a key, because
the client recovers the same digest from all of them. And the digest is encrypted in the decision ID until a grade arrives, so the key is needed only at a write that already waits for the disk.
Nothing changes on the request path, in the ledger or in an upload.

The nonce is random. A deterministic value would let an application that can read the rows route its guess, grade it, and compare. The length is constant, so it does not show whether the text had a name.

## How the key reaches the client

| Deployment | Path |
|---|---|
| The log links to the node's `feedback/` | `feedback-keys/` beside the link's target |
| A shared store | A table of its own. The key is read in the transaction that adds the rows, so no restore separates them. An import sends the node's keys first |
| A lone node on another machine | The reply to the client's delivery of erasures, which needs the node's token and a credential. `client upload` asks before it reads the log |
| A copy whose node is lost | The state directory keeps each key that an upload has seen |

A review (by a model) found that only files with a node's own names got the keys. A copy such as `node-2027-01-09.jsonl` was skipped for good, and the warning's remedy did nothing. A main log without a preset now gets
them too, at the cost of one whole pass for each new key.

A row without its key is skipped with a warning, and is read once the key arrives, because the keys are part of a segment's fingerprint. Using it by its excerpt would count it twice, or release its matter's facts.
A ledger reset refuses instead, because it would not bar that row.

## What remains

- A whole data directory, or the whole store, has the key. It also decrypts decision IDs, and the store has the ledger.
- An audit record has the digest in the clear, beside a vector and no words.
- `input_tokens`, if the node estimated it, shows the length of the removed words to about four characters.

Tests: `test_feedback_row_does_not_confirm_a_guessed_name`, and `tests/integration/test_feedback_keys.py` on real processes.
