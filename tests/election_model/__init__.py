"""An explicit-state model of the replicated store. See journal/election-model.md."""
