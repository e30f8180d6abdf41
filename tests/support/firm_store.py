"""Outages and inspection of a firm store on the session's PostgreSQL server."""

import contextlib
import secrets

import psycopg

from tests.support.cluster import wait_until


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


def save_store_backup(store_url):
    """Copy every table's rows. The returned function puts them back in one transaction, as a restore does."""
    schema = f"backup_{secrets.token_hex(4)}"

    def list_tables():
        rows = run_statement(store_url, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'")
        return [name for (name,) in rows if name not in ("commit_barriers", "store_topics")]

    def run_transaction(statements):
        with contextlib.suppress(psycopg.errors.DeadlockDetected):
            run_statement(store_url, "; ".join(statements))
            return True

    def restore_backup():
        statements = [f"INSERT INTO {name} SELECT * FROM {schema}.{name}" for name in saved_names]
        wait_until(lambda: run_transaction([f"TRUNCATE {', '.join(list_tables())}", *statements]))

    saved_names = list_tables()
    statements = (f"CREATE TABLE {schema}.{name} AS TABLE {name}" for name in saved_names)
    run_transaction(["BEGIN ISOLATION LEVEL REPEATABLE READ", f"CREATE SCHEMA {schema}", *statements, "COMMIT"])
    return restore_backup
