"""Speed of the routing node. `python -m benchmarks.routing.suite` reruns every single-machine figure."""
