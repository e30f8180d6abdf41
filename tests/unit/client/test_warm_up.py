"""The warm-up must run a whole summary with the federation's embedder, because a failure is only logged."""

from types import SimpleNamespace

import pytest

from fedrouter.client.upload.warm_up import warm_up_client
from fedrouter.embedders import fetch_embedder_files, resolve_embedder
from fedrouter.formats.federation import parse_model_pool
from fedrouter.formats.messages import FederationStatus
from tests.support.embedder import get_test_model_directory, get_test_spec


def test_warm_up_fetches_the_embedder_unless_the_firm_has_its_own(tmp_path, monkeypatch):
    spec, digests = get_test_spec(), []
    paths = fetch_embedder_files(spec)
    connection = SimpleNamespace(fetch_file=lambda digest: digests.append(digest) or paths[digest].read_bytes())
    status = FederationStatus(embedding_space=spec.embedding_space, models=parse_model_pool(["a"]), embedder=spec)
    monkeypatch.setattr("fedrouter.embedders.model_files.get_default_cache_directory", lambda: tmp_path / "cache")
    (config := tmp_path / "log.toml").write_text(
        '[embedder]\ndimension = 8\nmodel = "own"\nbase_url = "http://127.0.0.1:1/v1"\n'
    )
    warm_up_client(config, connection, status)
    assert not digests
    warm_up_client(None, connection, status)
    assert digests[:2] == [file.digest for file in spec.files[:2]]


@pytest.mark.parametrize("words", [None, "Vertrag Miete Haftung Gericht Klage Urteil Frist Kündigung Schaden für und"])
def test_warm_up_logs_no_warning_that_seems_to_describe_the_log(tmp_path, caplog, words):
    spec = get_test_spec()
    if words:
        (allowlist := tmp_path / "allowlist.txt").write_text(words)
        spec = resolve_embedder(str(get_test_model_directory()), allowlist=allowlist)
    status = FederationStatus(embedding_space=spec.embedding_space, models=parse_model_pool(["a"]), embedder=spec)
    warm_up_client(None, SimpleNamespace(fetch_file=None), status)
    assert not caplog.text
