# A generated test for leaks

Each path that sends a text had its own test, and the leaks were in combinations: a party listed after a failed upload, or an erasure followed by an unlabeled repeat.
`tests/faults/leaks/` runs a shuffled history on a real coordinator, gateway and client, with and without a shared store. It uses only commands, files and HTTP, so it also runs on an older release.

**An exact oracle for vectors.** Decoding words from centroids is statistical, and misses a single query. The mock embedder instead gives each planted word a coordinate of its own.
The sum of that coordinate over an upload is 0 exactly if no member has the word. For a listed party it must not rise above that of the last acknowledged upload.

**On release 0.4.0** (1be2509e), seed 0 fails both with and without a store:

| Leak | Store | Lone node |
|---|---|---|
| A listed party went to the hosted embedder | Yes | Yes |
| A request's fields named a blocked model to its provider | | Yes |
| The judge got an erased text | Yes | Yes |
| The client sent an erased text to the embedder | Yes | Yes |
| Calibration called a blocked model | Yes | |
| A revoked key reached a model | | Yes |

**On this release**, one of 26 histories found [a further leak](bug-erasure-misses-unread-texts.md).

**Two false alarms** came from the test. One planted word was also in the generator's vocabulary. And a lone node's old disk lost the only record of some texts before their erasure, so nothing could recognize their repeats.

It also repeats texts that no upload had read at the erasure.

**Not covered:** the static embedder, streams, the plug-in, tool calls, several gateways, kills, and any encoding of a name in a file other than plain UTF-8.
