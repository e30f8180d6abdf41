"""The second step for large batches: multiplies every region vector.

With 8-bit dot products, ONNX Runtime needs a quarter of the instructions per product that Numba does, which outweighs
the pruning of `region_search`. On other CPUs it wins only if pruning fails, as it does for noise.
See journal/region-pruning.md.
"""

from collections.abc import Callable

import numpy as np

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import define_kernel
from fedrouter.policy.table.kernels import DECISION_DTYPE, FLAG_UNFAMILIAR, STATUS_OK
from fedrouter.policy.table.packing import PackedTable


def has_fast_product() -> bool:
    """Signed weights are exact where ONNX Runtime has an instruction such as `vpdpbusd`, and saturate elsewhere."""
    # Importing ONNX Runtime is slow, and single queries do not need it.
    from fedrouter.numerics.matrix_product import is_onnx_product_exact

    return is_onnx_product_exact(is_signed=True)


def bind_region_products(table: PackedTable, dimension: int) -> Callable[[Array, Array, int, Array, Array], int]:
    """Return a replacement for the result of `bind_region_search`."""
    from fedrouter.numerics.matrix_product import create_matrix_product

    feature_vectors = table.directions[table.term_count :][: table.feature_count]
    matrix = np.concatenate([table.region_vectors, feature_vectors])[:, :dimension].astype(np.int8)
    multiply, select_regions = create_matrix_product(matrix), load_region_selection()

    def find_regions(queries: Array, inverse_norms: Array, row_count: int, features: Array, decisions: Array) -> int:
        select_regions(table.min_region_scores, multiply(queries[:row_count]), inverse_norms, features, decisions)
        return row_count * len(table.region_vectors)

    return find_regions


@define_kernel((np.float32, 1), (np.int32, 2), (np.float64, 1), (np.float32, 2), (DECISION_DTYPE, 1))
def load_region_selection(
    min_region_scores: Array, products: Array, inverse_norms: Array, features: Array, decisions: Array
) -> None:
    """Fill `features` and each decision's flags and region from `products` with the regions, then the features."""
    region_count = products.shape[1] - features.shape[1]
    for row in range(len(products)):
        decision, inverse_norm = decisions[row], inverse_norms[row]
        # Unlike an argmax, two reductions vectorize.
        best_score, region = products[row, 0], np.int32(region_count)
        for index in range(region_count):
            best_score = max(best_score, products[row, index])
        for index in range(region_count):
            region = min(region, np.int32(index) if products[row, index] == best_score else np.int32(region_count))
        is_unfamiliar = decision.status == STATUS_OK and best_score * inverse_norm < min_region_scores[region]
        decision.region, decision.flags = region, FLAG_UNFAMILIAR if is_unfamiliar else 0
        for feature in range(features.shape[1]):
            features[row, feature] = products[row, np.uint64(region_count + feature)] * inverse_norm
