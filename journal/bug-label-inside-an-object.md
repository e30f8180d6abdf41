# An excluded client was uploaded if its label was an object

**Found by** an independent tester (a model), with the real client and a mock embeddings endpoint.

**How it showed.** `{"id": 7, "name": "Acme Corp"}` was excluded, but not with a name that JSON escapes, such as `Müller`, nor inside a list.
The words `id` and `name` counted as labels.

**Cause.** A regular expression took quoted strings from the undecoded text, and objects in a list went through `str()`.

**Fix.** One tokenizer reads lists and objects as JSON, Python, NumPy and PostgreSQL write them, and decodes each quoted string. An object's strings
and IDs are labels, and its keys if it has no ID or name. Exclusion also compares its other keys and numbers.

Three attempts failed, and none was released. Independent testers (models) found each.

1. The first rewrite of the splitter, for [lists and commas](bug-labels-split-wrongly.md), had no case for objects and missed even the plain name.
2. The second decoded JSON and Python literals, and gave erasure only `id`, `name` and `number`. It missed seven forms that 0.3.0 had excluded, such as a
   struct with a date, which is no literal. An erasure that 0.3.0 had recorded also stopped covering `{"id": 7, "company": "Acme"}`.
3. The tokenizer first missed unquoted keys, `=>`, `Row(...)`, string prefixes, cut lists and several notes. Exclusion now also keeps every candidate of 0.3.0, the single
   words of a bracketed cell included, so that no rewrite can narrow it.

**Cost.** None measured; each distinct cell is decoded once per use.

**Tests.** `test_exclusion_finds_a_label_inside_an_object` and `test_erasure_uses_the_id_and_the_name_of_an_object` in `tests/unit/logs/test_withheld_text.py`.
