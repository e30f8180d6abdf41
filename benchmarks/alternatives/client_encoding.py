"""Other ways to compute the client's two int8 products. See journal/client-pipeline.md.

    python -m benchmarks.alternatives.client_encoding [--rows 262144] [--threads 4]

Times are scaled to 2 million rows that are already in memory. The last lines count the centers that an exact bound
leaves to be multiplied, which limits what pruning the assignment can gain.
"""

import argparse
import itertools
import statistics
import time
import timeit
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import onnxruntime
from numba import njit

from benchmarks.alternatives.client_kernels import encoding_kernels as kernels
from benchmarks.alternatives.client_kernels.int8_product import multiply_rows
from benchmarks.alternatives.client_kernels.product_session import ProductSession, encode_product_model
from fedrouter.client.identity.encoding import CenterAssigner, compute_origin, encode_rows
from fedrouter.numerics.clustering import fit_clusters
from fedrouter.simulation.world import create_world

DIMENSION, WINDOW_ROW_COUNT, HADAMARD_ROW_COUNT = 256, 32768, 16


def create_python_session(matrix):
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = options.inter_op_num_threads = 1
    model = encode_product_model(matrix, is_signed=True)
    return onnxruntime.InferenceSession(model, options, providers=["CPUExecutionProvider"])


def measure_single_calls(rng):
    """What a routing node does: one thread multiplies a chunk of a batch with 1,024 regions."""
    matrix = rng.integers(-62, 63, (1024, DIMENSION), np.int8)
    session = create_python_session(matrix)
    functions = {
        "C API": ProductSession(matrix).multiply_rows,
        "Python binding": lambda rows: session.run(["products"], {"queries": rows}),
    }
    for row_count, (name, function) in itertools.product((64, 256), functions.items()):
        rows = rng.integers(0, 256, (row_count, DIMENSION), np.uint8)
        seconds = statistics.median(timeit.repeat(partial(function, rows), number=1, repeat=2000))
        print(f"{f'one call from Python, {row_count} rows, {name}':48} {1e6 * seconds:.0f} us")


def encode_through_python_binding(window, origin, sessions, biases, tile_row_count):
    """The same kernels, with both products called from Python: five releases of the GIL per tile."""
    embeddings, signs = np.empty(window.shape, np.int16), np.empty((len(window), 32), np.uint8)
    tile = (np.empty((tile_row_count, DIMENSION), np.uint8), *np.empty((2, tile_row_count), np.float32))
    products, indices = np.empty((tile_row_count, 256), np.int32), np.arange(len(window))
    outputs = (
        np.empty(tile_row_count, np.intp),
        np.empty(tile_row_count, np.float32),
        np.zeros((256, DIMENSION), "i4"),
    )

    def multiply_tile(session):
        binding = session.io_binding()
        binding.bind_cpu_input("queries", tile[0])
        binding.bind_output("products", "cpu", 0, np.int32, products.shape, products.ctypes.data)
        session.run_with_iobinding(binding)
        return products

    for start in range(0, len(window), tile_row_count):
        rows = slice(start, start + tile_row_count)
        kernels.normalize_rows(window[rows], origin, embeddings[rows], tile)
        kernels.pack_signs(multiply_tile(sessions[0]).reshape(-1), signs[rows].reshape(-1))
        kernels.add_to_nearest(
            embeddings, indices[rows], tile, (np.float32(1), biases), multiply_tile(sessions[1]), outputs
        )


@njit(nogil=True)
def compute_dense_signs(handle, quantized, signs):
    products = np.empty((256, 256), np.int32)
    for start in range(0, len(quantized), len(products)):
        multiply_rows(handle, quantized[start : start + len(products)], products)
        kernels.pack_signs(products.reshape(-1), signs[start : start + len(products)].reshape(-1))


@njit(nogil=True)
def compute_hadamard_signs(flips, quantized, signs):
    """Two rounds of random signs and a Walsh-Hadamard transform, in int16. The first round transposes the tile."""
    size = HADAMARD_ROW_COUNT * DIMENSION
    half, values, spare = size // 2, np.empty(size, np.int16), np.empty(size, np.int16)
    for start in range(0, len(quantized), HADAMARD_ROW_COUNT):
        source = quantized[start : start + HADAMARD_ROW_COUNT].reshape(-1)
        for index in range(size):
            values[index] = (np.int16(source[index]) - 128) * flips[0, index]
        for _ in range(4):
            split_pairs(values, spare[:half], spare[half:])
            split_pairs(spare, values[:half], values[half:])
        for index in range(size):
            values[index] = (values[index] >> 3) * flips[1, index]
        for _ in range(4):
            join_pairs(values[:half], values[half:], spare)
            join_pairs(spare[:half], spare[half:], values)
        kernels.pack_signs(values, signs[start : start + HADAMARD_ROW_COUNT].reshape(-1))


@njit
def split_pairs(source, sums, differences):
    for index in range(len(sums)):
        first, second = source[2 * index], source[2 * index + 1]
        sums[index], differences[index] = first + second, first - second


@njit
def join_pairs(firsts, seconds, output):
    for index in range(len(firsts)):
        first, second = firsts[index], seconds[index]
        output[2 * index], output[2 * index + 1] = first + second, first - second


def measure_design(name, function, windows, thread_count):
    function(windows[0])
    times = []
    with ThreadPoolExecutor(thread_count) as executor:
        for _ in range(5):
            start, cpu_start = time.perf_counter(), time.process_time()
            list(executor.map(function, windows))
            times.append((time.perf_counter() - start, time.process_time() - cpu_start))
    seconds, cpu_seconds = (
        2e6 / sum(map(len, windows)) * statistics.median(values) for values in zip(*times, strict=True)
    )
    print(f"{name:48} {seconds:.2f} s  {cpu_seconds:.2f} CPU seconds", flush=True)


def count_unpruned_centers(points, centers):
    """Each bound is given the distance to the nearest center for free."""
    distances = np.sqrt(1 + np.square(centers).sum(axis=1) - 2 * points @ centers.T)
    nearest, best = distances.argmin(axis=1), distances.min(axis=1, keepdims=True)
    gaps = np.linalg.norm(centers[:, None] - centers, axis=2)
    print(f"triangle inequality: {(gaps[nearest] < 2 * best).sum(axis=1).mean():.0f} of {len(centers)} centers")
    for rank in (16, 32, 64):
        basis = np.linalg.svd(centers, full_matrices=False)[2][:rank].T
        point_residuals, center_residuals = (np.linalg.norm(x - x @ basis @ basis.T, axis=1) for x in (points, centers))
        products = points @ basis @ (centers @ basis).T + np.outer(point_residuals, center_residuals)
        count = (1 + np.square(centers).sum(axis=1) - 2 * products <= best**2 + 1e-6).sum(axis=1).mean()
        print(f"projection to {rank} dimensions: {count:.0f} centers, and the work of {2 * rank} for the bounds")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rows", type=int, default=8 * WINDOW_ROW_COUNT)
    parser.add_argument("--threads", type=int, default=4)
    options, world, rng = parser.parse_args(), create_world(seed=7), np.random.default_rng(0)
    points = world.sample_queries(11, options.rows).embeddings.astype(np.float32)
    points /= np.linalg.norm(points, axis=1, keepdims=True)
    windows = list(points[: len(points) - len(points) % WINDOW_ROW_COUNT].reshape(-1, WINDOW_ROW_COUNT, DIMENSION))
    origin, centers = compute_origin(windows[:1]), fit_clusters(windows[0], 256).centers
    assigner, matrices = CenterAssigner(centers, origin), rng.integers(-62, 63, (2, 256, DIMENSION), np.int8)
    sessions, biases = (
        [create_python_session(matrix) for matrix in matrices],
        np.zeros(256, np.float32),
    )
    products = [ProductSession(matrix) for matrix in matrices]

    def encode_with_numpy(rows):
        assigner.assign_rows(encode_rows([rows], origin).embeddings, np.arange(len(rows)), None)

    def encode_through_c_api(rows):
        outputs = np.empty(rows.shape, np.int16), np.empty((len(rows), 4), np.uint64)
        assignment = np.empty(len(rows), np.intp), np.empty(len(rows), np.float32), np.zeros((256, DIMENSION), "i4")
        scoring = (products[1].handle, np.float32(1), biases)
        kernels.encode_rows(rows, origin, products[0].handle, scoring, outputs, assignment)

    designs = {
        "encoding, NumPy and Python binding (chosen)": encode_with_numpy,
        "encoding, C API, 256 rows": encode_through_c_api,
    }
    for count in (256, 2048):
        designs[f"encoding, Python binding, {count} rows"] = lambda rows, count=count: encode_through_python_binding(
            rows, origin, sessions, biases, count
        )
    for name, function in designs.items():
        measure_design(name, function, windows, options.threads)
    quantized = [np.uint8(np.rint(rows * (127 / np.abs(rows).max(axis=1, keepdims=True))) + 128) for rows in windows]
    product, signs = ProductSession(matrices[0]), np.empty((WINDOW_ROW_COUNT, 32), np.uint8)
    flips = rng.choice(np.int16([-1, 1]), (2, DIMENSION))
    flips = np.stack([np.tile(flips[0], HADAMARD_ROW_COUNT), np.repeat(flips[1], HADAMARD_ROW_COUNT)])
    for name, function in {
        "signatures alone, dense product (chosen)": lambda rows: compute_dense_signs(
            product.handle, rows, signs.copy()
        ),
        "signatures alone, Hadamard transforms": lambda rows: compute_hadamard_signs(flips, rows, signs.copy()),
    }.items():
        measure_design(name, function, quantized, options.threads)
    measure_single_calls(rng)
    count_unpruned_centers(windows[-1][:4096], centers)


if __name__ == "__main__":
    main()
