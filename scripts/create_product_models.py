"""Write the two ONNX models that `fedrouter.numerics.matrix_product` loads.

They are stored in the package because importing `onnx` would add half a second to a routing node's start.
"""

from pathlib import Path

import onnx.parser

from fedrouter.numerics.arrays import QUERY_ZERO_POINT

for weight_type, zero_points in (("int8", "zero_point"), ("uint8", "zero_point, zero_point")):
    model = onnx.parser.parse_model(f"""
        <ir_version: 9, opset_import: ["" : 17]>
        product (uint8[n, d] queries, {weight_type}[d, k] weights) => (int32[n, k] products)
        <uint8 zero_point = {{{QUERY_ZERO_POINT}}}>
        {{ products = MatMulInteger(queries, weights, {zero_points}) }}
    """)
    onnx.save(model, Path(__file__).parents[1] / f"src/fedrouter/numerics/product_{weight_type}.onnx")
