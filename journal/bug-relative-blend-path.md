# A `Router` lost its blend when the application changed its directory

**Found by** an independent tester (a model), who read the code.

**How it showed.** With a relative `blend_path`, the next table after `os.chdir` was served without the blend.

**Cause.** The path was kept as given. So was `floor_directory`, which a forked child resolves again.

**Fix.** The constructor makes both absolute.

**Test.** `test_relative_paths_outlast_a_change_of_directory`.
