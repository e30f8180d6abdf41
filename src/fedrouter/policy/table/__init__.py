"""`RoutingTable`, the decision kernels and their reference, packing and the blend."""
