# A templated log of one client could not move into the name filter

**Found by** an independent tester (a model).

**How it showed.** A ledger of 0.3.4 had 400 texts with one client label. Its first upload after the upgrade was refused. The error blamed the log's language, and advised a reset that bars every row.

**Cause.** With one label, nothing shows a word to be ordinary, so the word list keeps only the glossary. The texts differed only in other words, and became eight vectors.

**Fix.** The error names this cause and its remedy: label each row's matter, and the ledger moves with all groups. The refusal stays. Keeping those words would upload the only client's product and project names.

**Cost.** None.

**Test.** `test_ledger_of_one_client_moves_into_the_filter_once_its_rows_have_matters`.
