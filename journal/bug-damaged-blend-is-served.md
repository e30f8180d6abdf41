# A node serves a blend with damaged values (open)

**Found by** an independent tester.

**How it showed.** After one flipped bit, or 2 KiB of zeros, within the arrays of `firm.blend`, the node logged no error and decided from the changed scores.

**Cause.** The file has no checksum. Loading checks only shapes and ranges.

**Fix.** None was tried. It needs a new format version of the blend, whose earlier versions must keep their digests for the audit log.

**Test.** `test_blend_with_a_flipped_bit_is_refused`, expected to fail.
