# Scores from a judge model

**Problem.** A firm without graders has no log to upload, and no firm has scores for models that it never tried. A judge model
can supply both, but it sends client text to further providers and spends money. The alternatives below were weighed, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where calibration rows go | The feedback directory, which erasure, retention and uploads already cover | A log file of its own, which no erasure would reach |
| How they keep their labels | The log reader yields only hashes, so a row holds `fedrouter-hash:HEX`, which hashes to that value | Leaving the labels out: a later exclusion would miss the row |
| How the limit holds | Each call's highest cost, at one token per byte and the whole output limit, is written to disk before the call | Adding costs afterwards: concurrent calls and crashes would exceed the limit |
| How a run resumes | The sample is the texts with the highest hashes, and the feedback rows say what is done | A list of jobs, which would be another record about queries |
| How a score is read | Only a JSON object at the very end of the reply, requested with a schema if the server takes one | The first number, which the graded answer can plant |
| A judge's leniency | Grade up to 100 logged queries again, and shrink the scores toward 0 or 1 until the means agree | A constant offset, which clipping at 0 and 1 biases. No correction, with which the builder takes the leniency for the untried models' quality |
| Where exclusions come from | The log config, which `[judge]` must name or explicitly decline | A second list in the gateway config, which would drift from the first |

## A run against a real model

We ran both forms once against SmolLM2-135M-Instruct behind llama.cpp's `llama-server` (build 3c585b3), as both the answering model and the judge.

- `client calibrate` graded 24 of 24 one-line legal questions from a log with only a `query` column. Uploading those rows gave a table.
- Through a gateway on that table, the `openai` and `anthropic` clients got answers in all three APIs, streamed and whole. The server reported
  usage for all six, and the judge graded all six.

The scores ranged from 0 to 1, and nine were 0.75. This shows that the protocol works. We did not compare any judge's scores with people's, and a
model of this size should not be used as a judge.

## A calibration run's limit, resumption and scale

**The limit.** `--max-spend` is in USD, for all runs on that data directory together, judge included. Before each call, the
command sets aside the most that the call can cost, and it stops when that no longer fits. Every model therefore needs prices,
from the pool or from its `[upstreams.NAME]`. A call that is interrupted, or whose usage is not reported, counts in full.
If the limit is tight, cheaper models are preferred. The spend is kept in `calibration.json`, and is separate from the gateway's report and budget.

**Resuming.** After an interruption, a failure or the limit, run the command again. It skips what has been graded. A model that fails five times in a row is left out for the rest of the run. An answer that reaches `--max-output-tokens`
(4,096) gets no grade. The command rereads the erasures, `[exclude]` and the node's blocked models before each request. If any
has changed, it sends nothing more and exits 75, and the next run applies the change.

**The firm's own scale.** If the log has grades, a lenient judge would make the calibrated models look better than the others. So the
command first runs 30 to 100 graded queries again on their logged models, and scales the judge's scores so that the two means agree.
If fewer than 20 of those queries have a model that it can call, it refuses to run. The gateway's judge grades all models alike,
and needs no such correction.

An erased query that the ledger has read is also recognized without its label. A stored row has the embedding, and hashes of the
query ID, client and matter in the form `fedrouter-hash:...`, by which a later exclusion or erasure finds it. `possible_labels` has such hashes of tags and user names, for exclusions. Of queries that share an ID, one is used.
