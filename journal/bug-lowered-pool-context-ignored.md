# A firm's `context_tokens` hid a smaller context size in the pool

**Found by** an independent tester (a model), on real processes.

**How it showed.** A gateway declared 100,000 tokens for a model, and the operator lowered the pool's value to 32,000. A request that needed more still went to that model.

**Cause.** The firm's value replaced the pool's.

**Fix.** The smaller one applies, in the gateway and in the plug-in.

**Cost.** A firm cannot raise the pool's limit. The setting was documented only for lowering it.

**Test.** `test_smaller_context_size_applies`.
