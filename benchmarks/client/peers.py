"""The client's job done with faiss or scikit-learn, without a ledger: cluster a Parquet log and sum per cluster.

Each peer trains on the first rows, which is free because the log is shuffled, and then assigns and sums the row
groups on all cores. It skips what the client also does: validation, deduplication, floors and writing to disk.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from threadpoolctl import threadpool_limits

from fedrouter.formats.federation import MAX_CENTROID_COUNT
from fedrouter.numerics.clustering import create_membership_matrix

COLUMNS = ["embedding", "model", "quality", "cost"]
BATCH_ROW_COUNT = 8192


def read_batches(path, row_groups=None):
    file = pq.ParquetFile(path, read_dictionary=["model"], pre_buffer=False, buffer_size=1 << 20)
    for batch in file.iter_batches(BATCH_ROW_COUNT, row_groups, COLUMNS, use_threads=False):
        embeddings = batch["embedding"].flatten().to_numpy().reshape(len(batch), -1)
        yield embeddings / np.sqrt(np.einsum("ij,ij->i", embeddings, embeddings))[:, None], batch


def import_peer(name):
    """Return a function from (sample, iteration_count) to a function that assigns rows."""
    if name == "faiss":
        import faiss

        def train(sample, iteration_count):
            model = faiss.Kmeans(
                sample.shape[1],
                MAX_CENTROID_COUNT,
                niter=iteration_count,
                max_points_per_centroid=len(sample),
                min_points_per_centroid=1,
            )
            model.train(sample)

            def assign_rows(rows):
                faiss.omp_set_num_threads(1)
                return model.index.search(rows, 1)[1][:, 0]

            return assign_rows

        return train
    from sklearn.cluster import KMeans

    def train(sample, iteration_count):
        model = KMeans(MAX_CENTROID_COUNT, n_init=1, max_iter=iteration_count, random_state=0).fit(sample)

        def assign_rows(rows):
            with threadpool_limits(1, "openmp"):
                return model.predict(rows)

        return assign_rows

    return train


def summarize_with_peer(train, path, models, sample_size, iteration_count, thread_count):
    """Return the centroids and their sizes."""
    parts, sampled_count = [], 0
    for embeddings, _ in read_batches(path):
        parts.append(embeddings)
        if (sampled_count := sampled_count + len(embeddings)) >= sample_size:
            break
    assign_rows = train(np.concatenate(parts)[:sample_size], iteration_count)
    cell_count = MAX_CENTROID_COUNT * len(models)

    def sum_row_group(index):
        embedding_sums, cell_sums = 0.0, np.zeros((3, cell_count))
        for embeddings, batch in read_batches(path, [index]):
            labels = assign_rows(embeddings)
            embedding_sums += (create_membership_matrix(labels, MAX_CENTROID_COUNT) @ embeddings).astype(np.float64)
            names = pc.index_in(batch["model"].dictionary, value_set=pa.array(models)).to_numpy()
            cells = labels * len(models) + names[batch["model"].indices.to_numpy()]
            weights = (None, batch["quality"].to_numpy(), batch["cost"].to_numpy())
            cell_sums += [np.bincount(cells, values, cell_count) for values in weights]
        return embedding_sums, cell_sums

    embedding_sums = cell_sums = 0.0
    with threadpool_limits(1), ThreadPoolExecutor(thread_count) as executor:
        for sums in executor.map(sum_row_group, range(pq.ParquetFile(path).num_row_groups)):
            embedding_sums, cell_sums = embedding_sums + sums[0], cell_sums + sums[1]
    sizes = cell_sums[0].reshape(MAX_CENTROID_COUNT, -1).sum(axis=1)
    return embedding_sums / np.maximum(sizes, 1)[:, None], sizes
