# An interrupted first Compose start could not be repeated

**Found by** an independent tester (a model), who ran the file's commands as processes. Neither the fault nor the fix was run under Docker.

**How it showed.** The node was never enrolled, or the coordinator had no settings.

**Cause and fix.** Each step was skipped if a file existed that its command writes before it commits. `initialize` now tests `settings.json`, which is written last, and `enroll` renames its credential once the command has succeeded. Always running `node add` would fail after a replacement of that token.

**Test.** `test_interrupted_compose_steps_are_repeated`.
