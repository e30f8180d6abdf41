# Rotating keys and tokens, and upgrading coordinators

## Problem

A federation that runs for years must replace its signing key and its members' tokens. Each used to need new credentials at every member before its nodes got another table.

## The signing key

| Option | Verdict |
|---|---|
| New credentials for everyone | 400 firms cannot switch at one moment, and old tables no longer verify |
| An offline root key that certifies signing keys | The strongest after a leak, but existing credentials pin the online key, and the operator must guard a second secret |
| A list of keys that each member fetches and stores | Every verifier needs state: nodes, clients, the audit replay and `load_table` |
| Each signature carries the chain of successors from the first key | Chosen. It costs 96 bytes per rotation, and no caller changed |

A chain alone does not revoke anything, because the leaked key can still sign, and can name its own successor. The node's version floor holds its table's signature, and so its chain. The node accepts only chains that extend it, or that in its credential. Clients do the same. A member that has seen neither depends on TLS. `load_table` has no state, and old tables must stay verifiable, so a bare public key accepts every key of the chain. That left a program no way to refuse a leaked key, so `load_table` also takes credentials, and then applies their chain. The store ignores proofs from a superseded key, which could otherwise raise the restore alarm at will.

The new private key is not in the store, where every database dump would hold it. A coordinator whose file is superseded answers 503 until the file is copied, so the rotation has no separate activation step.

## Tokens

A firm's nodes often poll with the firm's token. Revoking it froze their tables. A replaced token therefore loses the right to upload at once, and keeps the right to read for a grace period. Sending the new token to the holder of the old one was rejected, because that holder may be the thief.

## Coordinators of two releases

A 0.2 coordinator rewrites the state's JSON without the fields that it does not know, so the state has a second column that it never touches. It also cannot decode a version 2 summary, and three failed builds refuse a round. Old coordinators leave no trace in the store, so the operator confirms the end of the upgrade, and firms upload version 1 until then. Tables need no such step, because 0.2 reads version 3.

This was run against release 0.2.1 with two coordinators, two nodes and three clients, upgrading one process at a time and the first coordinator during an open round. Every round and price change reached both nodes.

## Feedback from an old client to nodes of two releases

A 0.2 node answers 400 to a long decision ID, and a 0.2 `RouterClient` then tries no other node. The caller gets an error, so no acknowledged grade is lost, but it must send the grade again. The refusal never reaches a new node. That node could only avoid it with short IDs, and the old client sends no header that identifies it, so everyone would lose late feedback. Upgrading the applications first is therefore an upgrade step.
