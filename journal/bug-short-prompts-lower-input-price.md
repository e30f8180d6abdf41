# Short prompts with cheap answers lowered a blend's input price to a twentieth

**Found by** a review.

**How it showed.** A few nearly noise-free dollar rows with 55 input tokens made long prompts look 20 times cheaper. The test of the first fix allowed an error of 40%.

**Cause.** The input price was the only free factor that could explain those rows' answers.

**Fix.** A sum of rows that were selected by one count has an error of 10% on its uncounted part, and a Student t likelihood. A model's own input price costs 7 nats. See [bill-model.md](bill-model.md).

**Cost.** None of its own.

**Test.** `test_short_prompts_with_other_answers_keep_the_input_price` allows 5%, with and without noise. The preceding rules pass it too.
