# Endpoints with different limits embed different prefixes in one space (open)

**Found by** a review of the journal (by a model), and reproduced with two mock endpoints.

**How it shows.** A text that an endpoint refuses for its length is halved until it fits. A firm whose server takes 512 tokens
therefore gets another vector for a long text than a firm whose server takes 8,192, under one name of the space.

**Cause.** The space's name covers `max_bytes`, and not the limit of each firm's server. The firm with the higher limit sees no
refusal, so it cannot learn the other's limit.

**Attempts.** Each rule was scored on RouterBench (Hu et al., 2024) with the default embedder, the paper's 10 firms and 6 seeds. The
limit was scaled to the median question, 408 characters, so half of all texts exceed it. Mixing single models scores about 0.70.

| Rule | Score |
|---|---|
| No server has a limit | 0.7329 |
| Today: half of the logged rows are halved; routed at a firm without the limit | 0.7310 |
| The same, routed at a firm with the limit | 0.7304 |
| Refuse a long text, so that it is routed without its subject (modeled by the mean vector) | 0.7209 |
| Cut every text to what surely fits, at one token per byte (a quarter of the limit) | 0.7227 |

Both rules that give one vector per text lose four to five times as much as the fault does, in every seed, and the second would
rename every existing space. Putting a probed limit into the name turns the case into a refusal of the firm's whole upload,
and also renames the spaces of federations whose servers all agree. None was kept.

A further attempt embedded every piece of a refused text and took their mean. With all-MiniLM-L6-v2 and 500 RouterBench texts above that limit, the median cosine
to the whole text's vector rose from 0.82 to 0.92, but none reached 0.99. It would also give a firm other vectors than it has cached and uploaded. It was not kept.

**Why only a refusal can remove it.** The firm with the higher limit sees the same replies whether or not another firm's server has a lower one. If none has, its vectors
must stay those of its earlier uploads, so it must embed the whole text in both cases. The firm with the lower limit cannot get that vector from its server. It can only
use another or refuse the text. It cannot tell either whether all servers share its limit, in which case halving is consistent, so it would have to refuse there too.
That is the fourth row of the table, and it takes every long text from such a federation at the upgrade. A server that cuts texts silently gives no refusal to act on.

**What users can do.** Agree on a `max_bytes` that fits every firm's server, or use a named embedder, which runs locally.

**Test.** `test_endpoints_with_different_limits_give_one_vector_in_one_space` in `tests/unit/embedders/test_embedders.py`, a strict `xfail`.
