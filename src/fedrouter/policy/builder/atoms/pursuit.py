"""Matching pursuit on centroids: the sparse codes from which the atoms and their scores are fitted."""

from concurrent.futures import Executor
from typing import Any

import numpy as np
from scipy import sparse

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.clustering import run_on_chunks
from fedrouter.numerics.compilation import define_kernel

# Their products with the atoms stay in the cache until the pursuit reads them.
_CHUNK_ROW_COUNT = 1024
_FLOATS, _INTEGERS = (np.float32, 2), (np.int32, 2)


def pursue_atoms(
    points: Array, atoms: Array, step_count: int, threshold: float, executor: Executor | None,
    whitening: Array | None = None, center: Array | None = None,
) -> Any:  # fmt: skip
    """Return the sparse codes [N, A] of `(points - center) @ whitening` in the unit `atoms`.

    Each amount is less by the positive `threshold`. A row has `step_count` entries, which can repeat an atom.
    """
    if not len(atoms):
        return sparse.csr_array((len(points), 0), dtype=np.float32)
    overlaps, amounts = (
        np.ascontiguousarray(atoms @ atoms.T, np.float32),
        np.zeros((len(points), step_count), np.float32),
    )
    indices = np.zeros(amounts.shape, np.int32)
    filters = np.ascontiguousarray(atoms.T if whitening is None else whitening @ atoms.T, np.float32)

    def encode_rows(rows: slice) -> None:
        products = np.ascontiguousarray(
            (points[rows] if center is None else points[rows] - center) @ filters, np.float32
        )
        load_pursuit()(products, products.view(np.int32), overlaps, threshold, indices[rows], amounts[rows])

    run_on_chunks(encode_rows, len(points), executor, _CHUNK_ROW_COUNT)
    starts = np.arange(0, amounts.size + 1, step_count, dtype=np.int32)
    return sparse.csr_array((amounts.ravel(), indices.ravel(), starts), (len(points), len(atoms)))


@define_kernel(_FLOATS, _INTEGERS, _FLOATS, float, _INTEGERS, _FLOATS, nogil=True)
def load_pursuit(
    products: Array, product_bits: Array, overlaps: Array, threshold: float, indices: Array, amounts: Array
) -> None:
    """Fill `indices` and `amounts` [n, step_count] from `products` [n, A], until none exceeds `threshold`.

    `product_bits` is their int32 view. It orders positive floats alike, and unlike an argmax its reductions vectorize.
    """
    atom_count = products.shape[1]
    for row in range(len(products)):
        for step in range(amounts.shape[1]):
            best_bits, best = product_bits[row, 0], np.int32(atom_count - 1)
            for atom in range(atom_count):
                best_bits = max(best_bits, product_bits[row, atom])
            for atom in range(atom_count):
                best = min(best, np.int32(atom) if product_bits[row, atom] == best_bits else np.int32(atom_count))
            amount = products[row, best] - np.float32(threshold)
            if not amount > 0:
                break
            indices[row, step], amounts[row, step] = best, amount
            for atom in range(atom_count):
                products[row, atom] -= amount * overlaps[best, atom]
