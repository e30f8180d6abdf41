# Erasing a client took the rows of objects that only referred to it

**Found by** an independent tester (a model), from reading the code, and then reproduced.

**How it showed.** A row labeled `{"id": 8, "name": "Beta", "parent_id": 7}` was erased by `--client 7`, and one with
`"counterparty": "Acme"` by `--client Acme`, in the ledger and on nodes. The search for twins found the opposite in LiteLLM and
Langfuse metadata: `client: {"id": 7, "displayName": "Acme"}` escaped an exclusion of `Acme`, and its text went to the hosted embedder.

**Cause.** The splitter took every string of an object, and every number under a key that ends in `id`, at any depth. The reader of
metadata had a second rule, which knew only the keys `id`, `name` and `number`, in lower case.

**Fix.** The tokenizer keeps each value's path of keys. One predicate, `is_own_key`, says for both readers which keys identify the object
itself. Other strings are labels only if no key shows the name, and other IDs only if none shows the ID. Exclusion also compares the other
strings of an object in metadata.

A first version took the outermost `name` at any depth, so `contact.name` displaced a name under an unknown key. It was not committed.

**Not changed.** Exclusion still compares every value. It changes no record, and a missed name would release text.

**Cost.** A second identifier under an unknown key, such as `crm_id` beside `id`, no longer selects a row for erasure; the command exits 1 if
nothing else matches. A ledger of 0.3.0 keeps the hashes that it recorded, so an erasure still withholds the referring rows that 0.3.0 has read.

**Tests.** `test_erasure_spares_an_object_that_only_refers_to_the_erased_client` and `test_exclusion_finds_the_name_of_an_object_in_metadata`
in `tests/unit/logs/test_withheld_text.py`.
