# The word list of stored vectors

A firm lists a party because it wants that name in no further upload. Three kinds of stored vector were made under an earlier list, and could still be uploaded.

| Vector | What it records | When a party is new |
|---|---|---|
| A hosted embedder's cache entry | A mask of the words that its text kept | The text is embedded again if it kept a word that is now removed |
| A waiting query | `LedgerHeader.party_words`, the parties' words at the latest pass | All are dropped and read again from the log |
| A group without a receipt | The same | It is retired if a member has the word, or has left the log |
| A group with a receipt | | It stays |

**Only parties count.** The rest of the list changes with almost every new row. Following it in the ledger would read the whole log in every round.

**A group without a receipt is retired**, because its upload may have arrived. The difference from a new mean would be the party's word, and new groups of the same queries would break the floors.
For the same reason an acknowledged group keeps its word. Erase the matter to withdraw it.

**Failed attempt.** Embedding the waiting queries again was not enough. Their old vectors had moved the clusters' centers, so the next groups still depended on the party. The centers are now rebuilt from the groups.

**Rejected:** a digest of the whole list in each cache key. Every change of the list would then send the whole log to a hosted embedder again.
