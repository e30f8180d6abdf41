# Text embedding

## Batches

The usual recipe sorts texts by length, pads them into batches of 32 and lets ONNX Runtime spread each batch over the
cores. The local embedder instead batches only texts of equal token count, up to 512 tokens, and runs one batch per
thread. On 4 cores with all-MiniLM-L6-v2 that gave 222 texts a second against 141, with the same vectors to 1e-4
(`python -m benchmarks.logs.embedder_speed`). The two changes were not measured apart.

Either way a log of 2 million texts takes hours, so vectors are cached by a hash of the space and the text (189,000
texts a second). The cache also keeps a query's vector fixed between rounds, which the ledger relies on to recognize it.

## Identity

Two embedders of equal dimension give vectors that look alike and mean nothing to each other. The space's name therefore
hashes everything that changes a vector. The endpoint's address is left out, because each firm has its own.

Truncation is by UTF-8 bytes, not by tokens, because the endpoint's tokenizer is unknown: 8,000 bytes cannot exceed
8,192 tokens of a byte-level tokenizer. The `dimensions` parameter is not sent. Cutting and normalizing locally works
with every server, and keeps the rule the same for all firms.

## A real server

llama.cpp's server with all-MiniLM-L6-v2 gave the local embedder's vectors (cosine 0.999998 or more), but answered 500
to any text above 512 tokens, about 2,300 bytes of English. So under the default `max_bytes` every longer prompt failed,
after 20 s of retries in a log. A lower default would rename every embedding space and waste OpenAI's 8,192 tokens.
Instead a text that is refused for its length is halved until it fits. A batch is first split into single texts, so that
a vector does not depend on its neighbours. Firms whose servers have different limits then embed different prefixes of
long texts, in the same space. The messages of OpenAI, vLLM and Text Embeddings Inference are matched too, but were not run.
