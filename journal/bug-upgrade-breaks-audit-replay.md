# Blended decisions of 0.4.0 failed `audit replay` after the upgrade

**Found by** an independent tester (a model), before the change was released.

**How it showed.** 200 of 200 decisions that a 0.4.0 node had made with a blend were mismatches, and `audit explain` showed other costs than the replies had.

**Cause.** A replay blends the signed table again. The blend's arithmetic had changed, but the audit log's format version had not, so the replay took today's rules for
those of the record. No stored blend of 0.4.0 was in the tests.

**Fix.** The audit log is at version 6, and `router/migration/audit_5_blend_rules/` keeps the rules of version 5, as `blend_rules/` does for the earlier ones. The layout
version of prepared tables rose too, or an upgraded node would have served its cached table of the old rules under the new version.

**Considered.** Keeping only the modules that changed: the others import them, and the cost model was about to be replaced. Storing each blended table at the upgrade:
that needs the old rules just the same, and a copied audit directory is never upgraded.

**Cost.** About 1,100 frozen lines, which only a replay runs.

**Test.** `test_blended_decisions_replay_only_under_the_rules_of_their_audit_log`, on 120 decisions that 0.4.0 made with three blends.
