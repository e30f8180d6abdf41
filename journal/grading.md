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
