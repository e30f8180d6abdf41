"""The mixed model of quality and cost. `regression` iterates its terms to convergence on the cells of a `design`."""
