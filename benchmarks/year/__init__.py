"""The policy over a year of rounds in which the table chooses the model of every new row."""
