# A node served a blend with damaged values

**Found by** an independent tester.

**How it showed.** After one flipped bit, or 2 KiB of zeros, within the arrays of `firm.blend`, the node logged no error and decided from the changed scores.

**Cause.** The file had no checksum. Loading checked only shapes and ranges.

**Fix.** Format version 5 ends with an XXH3 of the file. A blend of an earlier version keeps its bytes, because the audit log names it by their digest. It gets the checksum at its next refresh.

**Cost.** 8 bytes, and one more pass over the file.

**Test.** `test_blend_with_a_flipped_bit_is_refused`.
