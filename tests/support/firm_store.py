"""Outages and inspection of a firm store on the session's PostgreSQL server."""

import contextlib

import psycopg


@contextlib.contextmanager
def stop_database(postgres_server, store_url):
    """End every connection to one database, and refuse new ones during the block."""
    name = psycopg.conninfo.conninfo_to_dict(store_url)["dbname"]
    postgres_server.execute_statement(f"ALTER DATABASE {name} ALLOW_CONNECTIONS false")
    try:
        postgres_server.execute_statement(
            f"SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname = '{name}'"
        )
        yield
    finally:
        postgres_server.execute_statement(f"ALTER DATABASE {name} ALLOW_CONNECTIONS true")


def run_statement(store_url, statement):
    with psycopg.connect(store_url, autocommit=True) as connection:
        cursor = connection.execute(statement)
        return cursor.fetchall() if cursor.description else []
