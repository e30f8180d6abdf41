# The console's filter missed names as operators type them

**Found by** an independent tester (a model), in a browser.

**How it showed.** `O'Brien` did not find a firm enrolled with a typographic apostrophe, and `yildiz` did not find a Turkish name
with a dotless i.

**Cause.** The filter relied on Unicode decomposition, which changes neither character.

**Fix.** It uses the table of quotes and dashes that labels use, and maps four more letters that have no decomposition. It costs nothing.

**Test.** `test_filter_finds_a_name_as_it_is_typed` in `tests/unit/coordinator/test_console.py`.
