# A returned republish passed for a lost round

**Found by** a developer (a model), from a tester's lead, on real processes.

**How it showed.** Two rounds gave a model costs of 0.010 and 0.005. After a backup, the operator republished the first table. A restore lost that, and a node returned it.
`set-price --factor 2 --since`, with a time between the second round and the republish, then left the cost at 0.010. Without the restore it gave 0.020.

**Cause.** The store filed every returned table under the latest round before it. A manifest digest other than that round's then meant a lost round, whose uploads could
already show the price. The same held for any lost table after a refused or open round. A build also took it for a lost round, so a revoked firm could end all carry-over.

**Fix.** A returned table with the manifest digest of a stored round is filed under that round, as a republish is.

**Cost.** An adoption reads the participants of the latest 400 published rounds in one query: 0.4 to 0.6 s under the exclusive lock for 365 rounds of 400 firms, during which uploads wait.
A first version read all rounds. A review (by a model) measured 5 to 6 s for 3,650, and PostgreSQL ends such a transaction after 6.7 idle seconds, so half a year of hourly rounds would have prevented every adoption
(`test_adoption_reads_only_the_manifests_of_the_latest_rounds`). A lost republish of a still older table passes for a lost round as before. A table that release 0.3.3 or earlier adopted keeps its round.
A republish of a table whose own round was lost earlier still counts as a further lost round.

**Test.** `test_backdated_price_applies_in_full_to_a_republished_table`.
