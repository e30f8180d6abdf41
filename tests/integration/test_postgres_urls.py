"""A URL that `psql` accepts names the same server for fedrouter."""

import contextlib

import psycopg
import pytest

from fedrouter.database.postgres_connections import PrimaryConnector
from fedrouter.errors import InvalidInputError


@pytest.mark.replicated
@pytest.mark.parametrize(
    ("url", "environment"),
    [
        ("postgresql://postgres@127.0.0.1/postgres", {"PGPORT": "{port}"}),
        ("postgresql://postgres@/postgres", {"PGHOST": "127.0.0.1", "PGPORT": "{port}"}),
        ("postgresql://postgres@localhost:{port},localhost:{port}/postgres?hostaddr=127.0.0.1,127.0.0.1", {}),
        ("postgresql://postgres@/postgres?hostaddr=127.0.0.1,127.0.0.1&port={port}", {}),
        ("postgresql://?service=firm&sslmode=disable", {"PGSERVICEFILE": "{directory}/services"}),
    ],
)
def test_connection_reaches_the_server_that_libpq_selects(postgres_server, tmp_path, monkeypatch, url, environment):
    values = {"port": postgres_server.port, "directory": tmp_path}
    (tmp_path / "services").write_text(f"[firm]\nhost=127.0.0.1\nport={postgres_server.port}\nuser=postgres\n")
    for name, value in environment.items():
        monkeypatch.setenv(name, value.format(**values))
    with contextlib.closing(psycopg.connect(url := url.format(**values))) as connection:
        assert connection.info.port == postgres_server.port
    with contextlib.closing(PrimaryConnector(url).open_connection(60)[0]) as connection:
        assert connection.info.port == postgres_server.port


@pytest.mark.parametrize(
    ("url", "expected"),
    [
        ("postgresql://user:secret@db.example/name?pgbouncer=true", 'the parameter "pgbouncer"'),
        ("postgresql://user:12/3?secret=4@db.example/name", "not of the form"),
        ("postgresql://user:P@secret@127.0.0.1:1/name", "write @ as %40"),
        ("postgresql://user@team:secret@127.0.0.1:1/name", "write @ as %40"),
        ("postgresql://localhost:secret/rest@127.0.0.1:1/name", "/ as %2F"),
        ("postgresql://user:secret@a.example,b.example/name?hostaddr=192.0.2.1", "hostaddr_count=1"),
    ],
)
def test_refusal_names_the_cause_but_not_the_password(url, expected):
    with pytest.raises(InvalidInputError, match=expected) as error:
        PrimaryConnector(url)
    assert "secret" not in str(error.value)
