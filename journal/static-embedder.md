# The default embedder

A decision from a ready vector takes about 13 microseconds over HTTP, but all-MiniLM-L6-v2 embeds only 25 to 36
RouterBench questions per CPU second. A static model, whose vector is the sum of its tokens' vectors, can be two
thousand times cheaper. As published, `minishlab/potion-base-8M` routed worse than MiniLM, and regret comes first.

## Closing the gap

Each cell is the RouterBench score minus MiniLM's, times 1,000, with the standard error over seeds. The client and the
builder were those of release 0.2.1, with 24 cost weights. MiniLM scored 0.7134, 0.7272 and 0.7339. "Norm" is the
length that the model gives a token's vector.

| Token weights and features | 10 firms of 500 rows, 128 seeds | The paper's 10 firms, 24 seeds | 60 firms, 8 seeds | Mean cosine of two questions |
|---|---|---|---|---|
| As published | -2.0 ± 0.9 | -1.5 ± 0.7 | -2.6 ± 0.3 | 0.23 |
| Square root of the norm | +2.0 ± 0.8 | +1.1 ± 0.7 | -0.6 ± 0.2 | 0.31 |
| Fourth root | +1.8 ± 0.9 | -0.1 ± 1.1 | -0.2 ± 0.4 | 0.41 |
| Equal norms | +2.2 ± 0.9 | +0.8 ± 0.8 | -0.4 ± 0.4 | 0.55 |
| Equal norms, each distinct token once | +2.2 ± 0.7 | +1.9 ± 0.8 | 0.0 ± 0.4 | 0.49 |
| Fourth root, length at weight 0.3 | +2.9 ± 1.0 | +0.9 ± 0.8 | +0.3 ± 0.3 | 0.43 |
| Fourth root, length at weight 0.6 | +2.0 ± 1.0 | +0.8 ± 0.9 | +0.9 ± 0.3 | 0.48 |
| Fourth root, `potion-base-32M` | +4.3 ± 1.0 | +1.1 ± 0.8 | Not run | 0.42 |
| Fourth root, `potion-retrieval-32M` | +2.7 ± 0.9 | +1.0 ± 0.7 | Not run | 0.34 |

The model is trained for similarity of topic, so it gives "the" a norm of 1.7, "?" 12 and "contract" 80. Routing depends
as much on the kind of task, which shows in digits, punctuation and function words. The square root restores them.
Flatter weights gain nothing further, and they push all questions together, toward the ledger's limit for near copies.
The length closes the remaining gap with 60 firms.

We chose the square root and a length weight of 0.4. Nothing else is fitted to RouterBench. The 32M model is better
with very small logs, but every node would download, verify and quantize 129 MB in place of 30. It remains available as
`--embedder minishlab/potion-base-32M`.

The vocabulary lacks most ideographs and all of some scripts. With one vector for every unknown word, such texts would
be one query. An unknown word therefore gets one of 2,048 pseudorandom vectors by its hash.

## Tokenizers

Microseconds for tokenization alone, on one vCPU of a busy AMD EPYC. `benchmarks/alternatives/embedder_tokenizers.py`
repeats the first column for three of the libraries.

| Tokenizer | A question of 570 characters | 600 characters of other scripts | Differences from `tokenizers` |
|---|---|---|---|
| `tokenizers` 0.23 | 312 to 442 | 600 to 1,100 | |
| kitoken 0.11.1 | 64 to 100 | | A sample with Turkish and Greek capitals |
| flash-tokenizer 1.2.0 | 59 | | Korean, Hindi, overlong words, 1 of 8,000 questions |
| tokie 0.3.0 | 8 to 17 | 44 to 159 | 142 code points |
| The kernel | 2.2 to 6.9 | 4.4 to 6.6 | None in 203,265 code points |

tokie comes close, but it alone would use up the budget of 10 microseconds, and its interface changed between minor
versions. A token that differs between two firms' installations would also give one text two vectors.

The kernel copies no Unicode rule. When it meets a new character, the library normalizes and classifies that character
once, and the result goes into a table. A text with an unassigned character, or with a combining mark that survives
normalization, goes to the library. A first prototype walked a trie of 16 MB and handled only ASCII. The kernel hashes
whole words into a table of 1 MB. On the same core in the same minute, the prototype took 30 to 33 microseconds per
text, and the whole embedder 15 in batches of 32 and 30 for single texts.

## Where the time goes

A question has 130 tokens, so the sum reads 33 KB from a matrix of 8 MB. The two passes over the bytes each carry a
multiplication from one byte to the next, which takes at least 4 cycles. With warm caches, the best of 15 runs was 1.0
microseconds for the sum, 2.2 for the tokens and 2.0 for the question rule.

- Loops without a branch at the end of a word showed no gain that stood out from the machine's noise.
- Skipping the sentence scan for a short text of one paragraph took the rule from 2.6 to 0.6 microseconds on such texts.
- Passing scratch arrays in, so that the kernels need no reference counting, took compilation from 7.4 to 3.9 CPU
  seconds. Later runs took 4 to 8. That is too long for a node's first decision, so until the kernels are ready the
  library and NumPy compute the same vector.

## The figures of release 0.4.0

### Routing quality

The default, with its allowlist, routes as well as unfiltered all-MiniLM-L6-v2 on RouterBench (Hu et al., 2024). The score is the mean quality over a
range of budgets, and mixing single models gives about 0.70.

| Cooperative | Seeds | MiniLM | Default | Difference ± standard error |
|---|---|---|---|---|
| 10 firms of 500 rows | 100 | 0.7174 | 0.7206 | +0.0032 ± 0.0006 |
| The paper's 10 firms | 30 | 0.7307 | 0.7317 | +0.0009 ± 0.0004 |
| 60 firms of 6,500 rows | 8 | 0.7340 | 0.7348 | +0.0008 ± 0.0005 |

The next table shows how much of the gain over mixing remains when held-out, model-written text surrounds each question,
with the paper's 10 firms and 3 seeds.

| Request | Logs hold plain questions | Logs hold the same form |
|---|---|---|
| A preamble of about 250 words, then the question after a blank line, a line break or a space | 94% to 100% | 92% to 100% |
| A document of 20 pages, then the question | 98% to 99% | 95% to 99% |
| The question, then a document of 20 pages | 95% to 99% | 95% to 100% |
| The question, an answer and a follow-up | 100% | 100% |

Both tables need RouterBench's data, which is not part of this project:

```sh
python -m benchmarks.embedders.quality routerbench.npz routerbench_text.parquet cooperatives
python -m benchmarks.embedders.quality routerbench.npz routerbench_text.parquet prompts
```

### Speed

These are CPU microseconds per text for the default, as the median and range of five runs. They come from
`taskset -c 0-3 python -m benchmarks.embedders.speed routerbench_text.parquet`, on one vCPU of a shared
AMD EPYC (Zen 5).

| Text | One at a time | In batches of 32 | The same without the filter | `tokenizers` library, tokenization alone |
|---|---|---|---|---|
| Questions of 574 characters | 28 (20 to 35) | 9.9 (9.4 to 10.1) | 8.3 (8.3 to 8.4) | 268 (246 to 295) |
| A question after 250 words | 47 (44 to 51) | 34 (32 to 37) | 26 (24 to 29) | 856 (815 to 1,008) |
| A question after 150 KB | 117 (115 to 121) | 107 (97 to 111) | 78 (76 to 80) | 70,800 (68,800 to 78,800) |

The first use on a machine compiles the kernels for several seconds. A routing node does that in the background, and
meanwhile computes the same vectors more slowly.
