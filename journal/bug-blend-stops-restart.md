# A damaged or erased `--blend` file stopped a node's restart

**Found by** an independent tester (a model).

**How it showed.** The running node served the shared table, as documented, but exited 1 at its next start. An erasure that took a
blend's last row had the same effect.

**Cause.** A check at the start, meant for a mistyped path, loaded the file without the fallback.

**Fix.** The check applies only to a node that has never served a blend.

**Test.** `test_node_restarts_without_the_blend_that_it_has_served`.
