# Files that root created were unreadable for the service

**Found by** a review of the docs (by a model).

**How it showed.** After root had run `client upload` or a node once on a service's directory, the service could not open its
ledger, tables or locks.

**Cause.** New files have mode 0600 and belong to their creator.

**Fix.** What root creates in a directory that only its owner can access goes to that owner. Other directories are left out, so
that credentials which root writes to a shared one stay root's.

**The store.** An independent tester (a model) showed that `coordinator restore` and `init` still left `store.sqlite` and its lock
file to root, so the coordinator never became ready. Both now follow the same rule.

**Tests.** `test_files_that_root_creates_in_a_services_directory_belong_to_the_service` and
`test_store_that_root_restores_into_a_services_directory_belongs_to_the_service`.
