# Only the last of two `anthropic-beta` lines was forwarded

**Found by** an independent tester (a model), on real processes.

**How it showed.** A caller sent each beta feature in a header line of its own. The provider got only the last.

**Cause.** The server keeps a request's headers in a dictionary, in which a later line replaced an earlier one.

**Fix.** The lines of `anthropic-beta` and `openai-beta` are joined with commas.

**Cost.** One lookup for each parsed header.

**Test.** `test_repeated_beta_header_is_forwarded_whole`.
