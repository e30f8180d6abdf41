# The console's overview did not count refused nodes

**Found by** an independent tester (a model), in a browser.

**How it showed.** A node with a revoked token was in the total, and in none of the counts under it.

**Cause and fix.** The template named three of the states. It now names `refused` too, at no cost.

**Test.** `test_overview_counts_refused_nodes` in `tests/unit/coordinator/test_console.py`.
