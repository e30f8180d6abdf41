# A tool's argument counted as an attachment, and a generated image as text

**Found by** an independent tester (a model).

**How it showed.** After a `tool_use` with the input `{"type": "document"}`, the result left a model that declared no support for files. A request that
passed back a generated image of 1.5 MB got `context_length_exceeded`.

**Cause.** The profile read `type` and `role` in every nested object, and did not know `image_generation_call`.

**Fix.** A tool call's input counts only as text, and a generated image as an image.

**Test.** `test_arguments_of_a_tool_call_are_no_attachment` and `test_generated_image_counts_as_an_attachment`.
