# A NumPy warning appeared among a node's JSON log lines

**Found by** an independent tester (a model), who saw it while the kernels compiled.

**Cause.** The likely one, reproduced with a prepared buffer: `estimate_models` computed with the padding of an uninitialized array. A signaling NaN there raises a
`RuntimeWarning`. No estimate was wrong.

**Fix.** The array starts with zeros.

**Test.** `test_estimates_during_a_compilation_read_no_uninitialized_memory`.
