import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import fedrouter
from fedrouter.client.evaluation.blend_sample import create_blend
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.log_source import hash_text
from fedrouter.client.logs import open_log, rows
from fedrouter.client.logs.firm_log import open_filtered_log
from fedrouter.client.logs.row_sample import RowSample
from fedrouter.embedders import load_embedder, resolve_embedder
from fedrouter.policy.table.reference import quantize_embeddings
from fedrouter.simulation.legal import LegalWorld

WORLD = LegalWorld(3, 2, 3000, 3000)
MODELS = [model.name for model in WORLD.model_specs]
DAY_MS = 86_400_000


def open_firm_log(directory):
    store = LedgerStore(directory / "state")
    source = open_filtered_log(directory / "log", None, store, store.recover_header())
    source.fills_sample = True
    source.enable_stored_totals()
    return source


@pytest.mark.parametrize("day_count", [1, 400])
def test_sample_has_the_first_rows_of_each_model_in_any_order_of_the_log(tmp_path, monkeypatch, day_count):
    table, spec, rng = WORLD.get_firm(0).generate_log(), resolve_embedder("default"), np.random.default_rng(0)
    table = pa.concat_tables([table, table[:500]])
    times_ms = 20_010 * DAY_MS + rng.integers(0, day_count * DAY_MS, len(table))
    table = table.append_column("timestamp", pa.array(times_ms))
    texts, models = table["query"].to_pylist(), list(map(MODELS.index, table["model"].to_pylist()))
    vectors, ranked_rows = quantize_embeddings(load_embedder(spec).embed_texts(texts)), {}
    for row in sorted(range(len(table)), key=lambda row: (-(times_ms[row] // (30 * DAY_MS)), hash_text(texts[row]))):
        ranked_rows.setdefault(models[row], {}).setdefault(vectors[row].tobytes())
    ranked = sorted((rank, model, key) for model, keys in ranked_rows.items() for rank, key in enumerate(keys))
    embedded_texts, embed_texts = [], rows.embed_distinct_texts
    monkeypatch.setattr(
        rows, "embed_distinct_texts", lambda *args: embedded_texts.extend(args[1]) or embed_texts(*args)
    )
    for _ in range(3):
        pq.write_table(table.take(rng.permutation(len(table))), tmp_path / "log.parquet", row_group_size=100)
        (log := open_log(tmp_path / "log.parquet")).set_default_embedder(spec)
        log.fill_sample(sample := RowSample(spec.embedding_space, 100), MODELS, spec.embedding_space)
        queries, model_indices, *_ = sample.select_rows()[0]
        assert list(zip(model_indices, map(bytes, queries), strict=True)) == [entry[1:] for entry in ranked[:100]]
    assert 300 < len(embedded_texts) < len(table)


def test_order_of_rows_and_label_copies_does_not_depend_on_the_batch_size(tmp_path, monkeypatch):
    table, spec, results = pa.concat_tables([WORLD.get_firm(0).generate_log()] * 3), resolve_embedder("default"), []
    clients = pa.array(["Acme; Beta" if row % 1000 == 0 else "Acme" for row in range(len(table))])
    pq.write_table(table.drop_columns("client").append_column("client", clients), tmp_path / "log.parquet")
    monkeypatch.setattr("fedrouter.client.logs.readers.get_thread_count", lambda: 1)
    for row_count in (4096, 16384):
        monkeypatch.setattr("fedrouter.client.logs.source.MAX_INLINE_BATCH_ROW_COUNT", row_count)
        (log := open_log(tmp_path / "log.parquet")).set_default_embedder(spec)
        results.append([vars(batch) for _, batch in log.read_segments(MODELS, spec.embedding_space, None)])
    assert [len(batch["cost"]) for batch in results[0]] == [4096, 10, 4096, 8, 808]
    np.testing.assert_equal(*results)


def test_first_blend_reads_no_row_that_the_upload_has_sampled(tmp_path, monkeypatch):
    log_directory = WORLD.get_firm(0).write_log(tmp_path / "log")
    options = {"firm_id": "firm", "models": MODELS, "state_directory": tmp_path / "state", "embedder": "default"}
    table = fedrouter.build_table([fedrouter.summarize_log(open_firm_log(tmp_path), **options)], WORLD.model_specs)
    expected, checked_blends = create_blend(log_directory, table, embedder="default").to_bytes(), []
    with monkeypatch.context() as patch:
        patch.delattr(rows.RowConverter, "convert_batch")
        patch.setattr(
            "fedrouter.client.evaluation.blend_sample._warn_of_faulty_scores", lambda *args: checked_blends.append(args)
        )
        for _ in range(2):
            assert create_blend(open_firm_log(tmp_path), table, embedder="default").to_bytes() == expected
    assert len(checked_blends) == 1
    WORLD.get_firm(0).write_log(log_directory, 1)
    blends = [create_blend(log, table, embedder="default") for log in (log_directory, open_firm_log(tmp_path))]
    assert blends[0].to_bytes() == blends[1].to_bytes() != expected
