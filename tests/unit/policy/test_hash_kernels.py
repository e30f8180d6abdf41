import numpy as np
import pyarrow as pa
import xxhash
from hypothesis import given, strategies

from fedrouter.client.string_arrays import hash_texts
from fedrouter.numerics.key_index import KeyIndex


def test_kernel_gives_the_hashes_of_the_library_for_each_size():
    texts = list(map(np.random.default_rng(0).bytes, range(3200)))
    hashes = hash_texts(pa.array([b"skipped", None, *texts]).view(pa.string())[1:])
    assert hashes.tolist() == [0, *map(xxhash.xxh3_64_intdigest, texts)]


@given(strategies.lists(strategies.lists(strategies.integers(0, 30) | strategies.integers(0, 2**64 - 1))))
def test_key_index_numbers_keys_by_first_occurrence(batches):
    index, expected_indices = KeyIndex(), {}
    for keys in batches:
        new_positions = [keys.index(key) for key in dict.fromkeys(keys) if key not in expected_indices]
        indices = [expected_indices.setdefault(key, len(expected_indices)) for key in keys]
        assert [array.tolist() for array in index.add_keys(np.array(keys, np.uint64))] == [indices, new_positions]
