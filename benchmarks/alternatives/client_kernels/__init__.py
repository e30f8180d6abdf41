"""Kernels that call ONNX Runtime's C API. `benchmarks.alternatives.client_encoding` times them."""
