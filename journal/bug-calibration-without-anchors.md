# Calibration stored unscaled grades, and paid for models that had feedback

**Found by** an independent tester (a model).

**How it showed.** A log had 400 grades of one model, with a mean of 0.16. With that model blocked, or with `--queries 15`, calibration stored the judge's grades unscaled, with a mean above 0.5,
and said nothing. The untried models looked 0.38 better than they were. Separately, it spent $2.42 on two models that each had 100 rows of feedback.

**Cause.** A plan with fewer than 20 anchors passed for that of a log without grades, and the anchors were limited by `--queries`. Only rows with text counted as a model's grades.

**Fix.** At least 30 anchors are sampled. If the log has 20 graded queries but too few anchors, the run uses the stored scale, or is refused. With such a log, graded decisions in the data directory
count too. Counting them always was rejected: without anchors, the judge would grade only some models, on its own scale. Reading the log's `feedback_paths` was rejected, because they include
calibration's own rows, which would end a resumed run after 20 grades.

**Cost.** A small trial makes up to 60 more calls. Feedback in other nodes' directories does not count; `--models` covers that.

**Tests.** `test_small_run_is_graded_on_the_firms_scale_and_omits_models_with_feedback` and `test_run_is_refused_if_no_graded_model_can_show_the_firms_scale`.
