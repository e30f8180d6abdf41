# Token vectors overflowed while a router compiled its kernels

**Found by** a review, through a new test that interprets the text kernels.

**How it showed.** While another thread runs `compile_in_background`, a kernel that is not loaded yet is interpreted. A program that opened a `Router`
on a fresh installation, and summarized a text log in the same process meanwhile, could get wrong vectors. The commands never do both. Only the test has shown it.

**Cause.** The pooling kernel adds eight int8 values. Numba widens them, and NumPy wraps around. `embed_into` avoids the kernel during a compilation, but
`embed_filtered_texts` does not.

**Fix.** The first value is converted to int16, so both give the same sum. Waiting for the compilation would also work, but would leave the two versions different.

**Cost.** None in machine code.

**Test.** `test_interpreted_kernels_stay_in_bounds_and_give_the_same_results`.
