# An excluded client was uploaded if its label was an object

**Found by** an independent tester (a model), with the real client and a mock embeddings endpoint.

**How it showed.** `{"id": 7, "name": "Acme Corp"}` was excluded, but not with a name that JSON escapes, such as `Müller`, nor inside a list.
The words `id` and `name` counted as labels.

**Cause.** A regular expression took quoted strings from the undecoded text, and objects in a list went through `str()`.

**Fix.** The cell is decoded as JSON, or as a Python literal if pandas wrote it. Erasure uses an object's ID, name and number, and exclusion
uses every value. Using every value for both was rejected: erasing a parent company would take its subsidiaries' rows.

The first rewrite of the splitter, for [lists and commas](bug-labels-split-wrongly.md), had no case for objects and missed even the plain name.
It was never released. `ast.literal_eval` is not used for lists, because it joins NumPy's `['a' 'b']` into one string.

**Cost.** None measured; each distinct cell is decoded once per use.

**Tests.** `test_exclusion_finds_a_label_inside_an_object` and `test_erasure_uses_the_id_and_the_name_of_an_object` in `tests/unit/logs/test_withheld_text.py`.
