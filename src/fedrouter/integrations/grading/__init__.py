"""Model-labelled scores: a judge for the gateway's answers, and calibration runs. See journal/grading.md."""
