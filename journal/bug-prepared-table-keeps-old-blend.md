# An upgraded node served its old blend, and its new decisions did not replay

**Found by** an independent tester (a model). It was a regression of [the blend's new rules](bug-few-own-rows-win-traffic.md), and was in no release.

**How it showed.** A node with a blend was upgraded from audit format 6 to 7. It gave the same 300 replies as before, and `audit replay` reported all 300 new records as mismatches. The earlier records replayed.
An upgrade from release 0.4.0 was not affected.

**Cause.** The prepared table is a cache that holds the applied blend. Its layout version must rise with the blend's rules, and only the audit format's had. The node took the cached file, and recorded format 7.

**Fix.** The layout version is 12, so the node prepares the table again.

**Cost.** One blending, about half a second, at the first start.

**Tests.** `test_file_of_an_earlier_layout_is_refused_so_that_the_node_prepares_it_again` with version 11. `test_layout_version_rises_with_the_audit_format` fails if only one of the two is raised again.
