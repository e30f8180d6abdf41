"""A new declared key does not bring an erased query back into an upload."""

import numpy as np
import pytest

import fedrouter
from fedrouter.client.erasure.erase import erase_rows
from tests.support.logs import write_config, write_json_lines


@pytest.mark.parametrize("steps", ["label erase repeat", "label repeat erase repeat", "repeat erase label"])
def test_erased_vector_with_noise_and_a_new_key_is_in_no_centroid(tmp_path, steps):
    def summarize_vectors(vectors, client):
        rows.extend(
            {"query_id": len(rows), "embedding": vector.tolist(), "model": "a", "client": client}
            | {"quality": generator.random(), "cost": generator.random(), "timestamp": 1_700_000_000 + len(rows)}
            for vector in vectors
        )
        summary = fedrouter.summarize_log(write_json_lines(tmp_path / "log.jsonl", rows), **options)
        cosines = summary.centroids @ topic / np.linalg.norm(summary.centroids, axis=1) / np.linalg.norm(topic)
        return summary.sizes[cosines > 0.5].sum()

    generator, rows = np.random.default_rng(5), []
    config = write_config(tmp_path, 'row_identity = "query_id"\nembedding_space = "test"')
    options = {"firm_id": "f", "models": ["a"], "state_directory": tmp_path / "state", "log_config": config}
    vectors = (topic := generator.normal(size=256)) + generator.normal(size=(200, 256))
    summarize_vectors(generator.normal(size=(600, 256)), "Beta")
    earlier_steps, later_steps = map(str.split, steps.split("erase"))

    def run_step(step):
        if step == "label":
            return summarize_vectors(vectors, "Acme")
        return summarize_vectors(vectors + generator.normal(0, 0.02, vectors.shape), None)

    assert all(run_step(step) > 100 for step in earlier_steps)
    erase_rows(tmp_path / "state", {"client": ["Acme"]})
    assert [run_step(step) for step in later_steps] == [0]
