# An unwritable kernel cache failed commands

**Found by** a review of the docs (by a model).

**How it showed.** Without a writable cache directory a command exited 1, and `import` of a kernel raised `RuntimeError` in a
program. On a full disk, the first compilation of a kernel raised `OSError`.

**Cause.** Numba treats a failure of its cache as an error, although the cache only saves time.

**Fix.** A kernel without a usable cache is compiled in memory. That sets the dispatcher's private `_cache`, as Numba's own
`enable_caching` does.

**Cost.** Each such process compiles again, which takes a node about half a minute in the background.

**Test.** `test_command_works_without_a_writable_kernel_cache` and `test_kernel_is_compiled_although_its_cache_cannot_be_written`.
