"""Reads the replication state of running PostgreSQL servers."""

import re
import select
import time
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor

import psycopg
from psycopg.pq import ExecStatus

from fedrouter.cluster.store.configuration import REPLICATION_USER_NAME, SUPERUSER_NAME, NodeAddress, NodeConfiguration
from fedrouter.cluster.store.election import UNKNOWN_UPSTREAM, ServerState, WalPosition

TIMEOUT_SECONDS = 2
# A server has a vote while its supervisor holds a session with this name. The vote thus ends with either process.
_VOTER_SESSION_NAME = "fedrouter-voter"
TERM_SETTING_NAME = "fedrouter.term"
# A supervisor holds this advisory lock on its server while the disk is full. Unlike a write, that needs no space.
DISK_FULL_LOCK_KEY = int.from_bytes(b"full")
# It holds this one while another node's server does not answer it.
UNREACHABLE_PEER_LOCK_KEY = int.from_bytes(b"peer")
# Above a jumbo frame. A link that drops large packets stops replication, so it must also fail the poll.
_PADDING_BYTE_COUNT = 9216
# The startup process has the wait event below only with no WAL receiver, and with no more WAL to replay. It then reads
# the current primary_conninfo before it starts another receiver.
_STATE_QUERY = f"""
SELECT pg_is_in_recovery(),
       EXISTS (SELECT FROM pg_stat_activity
               WHERE application_name = '{_VOTER_SESSION_NAME}' AND usename = '{SUPERUSER_NAME}'),
       current_setting('primary_conninfo'),
       coalesce((SELECT sender_host || ':' || sender_port FROM pg_stat_wal_receiver),
                (SELECT '{UNKNOWN_UPSTREAM}' FROM pg_stat_activity
                 WHERE backend_type = 'startup' AND wait_event IS DISTINCT FROM 'RecoveryRetrieveRetryInterval')),
       current_setting('{TERM_SETTING_NAME}', true),
       extract(epoch FROM pg_postmaster_start_time()),
       extract(epoch FROM clock_timestamp()),
       EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND classid = 0 AND objid = {DISK_FULL_LOCK_KEY}),
       EXISTS (SELECT FROM pg_locks
               WHERE locktype = 'advisory' AND classid = 0 AND objid = {UNREACHABLE_PEER_LOCK_KEY}),
       repeat(' ', {_PADDING_BYTE_COUNT})
"""
# initdb's default.
_WAL_SEGMENT_SIZE = 16 * 2**20
# A record holds a checksum and the address of its predecessor, so the last ones identify the history before them.
_DIGESTED_BYTE_COUNT = 8192
_WAL_DIGEST_QUERY = """
SELECT CASE WHEN NOT pg_is_in_recovery() AND pg_current_wal_insert_lsn() < '0/0'::pg_lsn + {lsn} THEN 'unwritten'
       ELSE encode(sha256(pg_read_binary_file('pg_wal/{file_name}', {offset}, {byte_count}, true)), 'hex') END
"""
_ROLE_STATEMENT = """
DO $$ DECLARE previous name := (SELECT rolname FROM pg_roles WHERE starts_with(rolname, '{prefix}'));
BEGIN
    SET LOCAL synchronous_commit = local;
    IF previous IS NULL THEN CREATE ROLE {name} ROLE {member};
    ELSIF previous <> '{name}' THEN EXECUTE format('ALTER ROLE %I RENAME TO {name}', previous);
    END IF;
END $$; SELECT 1
"""


def get_segment_name(position: WalPosition, segment_size: int) -> str:
    high, low = divmod(position.lsn, 2**32)
    return f"{position.timeline:08X}{high:08X}{low // segment_size:08X}"


def parse_lsn(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def create_connection_string(configuration: NodeConfiguration, address: NodeAddress, user_name: str) -> str:
    """Return libpq parameters without a password."""
    return psycopg.conninfo.make_conninfo(
        host=address.host,
        port=address.postgres_port,
        user=user_name,
        sslmode="verify-full",
        sslrootcert=configuration.ca_path,
        sslcert=configuration.certificate_path,
        sslkey=configuration.key_path,
        connect_timeout=TIMEOUT_SECONDS,
    )


class ServerMonitor:
    """Keeps one connection to the server at `address`. No call blocks on a paused or unreachable server."""

    def __init__(self, configuration: NodeConfiguration, address: NodeAddress) -> None:
        self._connection_string = create_connection_string(configuration, address, SUPERUSER_NAME)
        self._password = configuration.superuser_password
        self._connection: psycopg.Connection | None = None

    def fetch_state(self) -> ServerState | None:
        """Return None if the server does not answer."""
        try:
            if self._connection is None:
                # A replication session runs SQL too, and only it reports a standby's timeline.
                self._connection = psycopg.connect(
                    self._connection_string, password=self._password, dbname="postgres", replication="database"
                )
            # Upstreams first: a position is final only if it was read after the server had left its primary.
            is_in_recovery, has_vote, conninfo, sender, term, start_time, clock, *flags = self._fetch_row(_STATE_QUERY)
            _, timeline, lsn, _ = self._fetch_row("IDENTIFY_SYSTEM")
        except (psycopg.Error, OSError):
            self.close()
            return None
        configured_upstream = ":".join(re.findall(r"\b(?:host|port)=(\S+)", conninfo))
        return ServerState(
            position=WalPosition(int(timeline), parse_lsn(lsn)),
            is_primary=is_in_recovery == "f",
            has_vote=has_vote == "t",
            upstreams=frozenset({sender, configured_upstream} - {""}),
            is_streaming=sender not in ("", UNKNOWN_UPSTREAM),
            term=int(term or 0) or None,
            start_time=start_time,
            clock_seconds=float(clock),
            is_disk_full=flags[0] == "t",
            has_unreachable_peer=flags[1] == "t",
        )

    def fetch_wal_digest(self, position: WalPosition) -> str | None:
        """Return a digest of the WAL just before `position` on the server that answered the last `fetch_state`.

        Return "" if that segment has been removed, and None if the server does not answer.
        """
        end_offset = position.lsn % _WAL_SEGMENT_SIZE
        byte_count = min(end_offset, _DIGESTED_BYTE_COUNT)
        file_name = get_segment_name(position, _WAL_SEGMENT_SIZE)
        query = _WAL_DIGEST_QUERY.format(
            lsn=position.lsn, file_name=file_name, offset=end_offset - byte_count, byte_count=byte_count
        )
        return self._fetch_value(query)

    def grant_vote(self) -> None:
        """Give the vote to the server that answered the last `fetch_state`, and to no later one."""
        self._fetch_value(f"SELECT set_config('application_name', '{_VOTER_SESSION_NAME}', false)")

    def set_flag(self, lock_key: int, is_set: bool) -> None:
        """Take or release the advisory lock `lock_key` on the server that answered the last `fetch_state`."""
        self._fetch_value(f"SELECT pg_advisory_{'lock' if is_set else 'unlock'}_shared({lock_key})")

    def replace_role(self, prefix: str, suffix: str) -> None:
        """Make `prefix + suffix` the only role with `prefix`, in the session of the last `fetch_wal_digest`."""
        self._fetch_value(_ROLE_STATEMENT.format(prefix=prefix, name=prefix + suffix, member=REPLICATION_USER_NAME))

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def _fetch_value(self, query: str) -> str | None:
        try:
            return self._fetch_row(query)[0]
        except (psycopg.Error, OSError):
            self.close()
            return None

    def _fetch_row(self, query: str) -> list[str]:
        """Return the only row as text, with "" for NULL. psycopg's own `execute` has no timeout."""
        if self._connection is None:
            raise ConnectionError("the server did not answer the last query")
        session, deadline = self._connection.pgconn, time.monotonic() + TIMEOUT_SECONDS
        session.send_query(query.encode())
        row = None
        while True:
            while session.is_busy():
                if not select.select([session.socket], [], [], max(0.0, deadline - time.monotonic()))[0]:
                    raise TimeoutError
                session.consume_input()
            result = session.get_result()
            if result is None and row is not None:
                return row
            if result is None or result.status not in (ExecStatus.TUPLES_OK, ExecStatus.COMMAND_OK):
                raise ConnectionError("the server returned no row")
            row = [(result.get_value(0, column) or b"").decode() for column in range(result.nfields)]


class ServerPoller:
    """Reads several servers at once. A server that did not answer the last poll does not delay the next one."""

    def __init__(self, configuration: NodeConfiguration, addresses: Iterable[NodeAddress]) -> None:
        # Between two polls, the caller may use those of the servers that answered.
        self.monitors = {address.name: ServerMonitor(configuration, address) for address in addresses}
        self._executor = ThreadPoolExecutor(len(self.monitors))
        self._requests: dict[str, Future[ServerState | None]] = {}

    def fetch_states(self) -> dict[str, ServerState]:
        """Return, by name, only states that were read during this call."""
        awaited_names = []
        for name, monitor in self.monitors.items():
            previous = self._requests.get(name)
            if previous is None or previous.done():
                self._requests[name] = self._executor.submit(monitor.fetch_state)
                if previous is None or previous.result():
                    awaited_names.append(name)
        return {name: state for name in awaited_names if (state := self._requests[name].result())}

    def close(self) -> None:
        self._executor.shutdown()
        for monitor in self.monitors.values():
            monitor.close()
