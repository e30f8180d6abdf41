"""The state that the PostgreSQL supervisors share in etcd, next to Patroni's."""

from collections.abc import Mapping
from dataclasses import dataclass

import msgspec

from fedrouter.cluster.store.configuration import NodeAddress, NodeConfiguration
from fedrouter.cluster.store.election import DiskState, Promotion
from fedrouter.cluster.store.etcd_client import Entry, EtcdClient, create_http_client

PATRONI_SCOPE = "fedrouter"
_PREFIX = f"/service/{PATRONI_SCOPE}/"
_LEADER_KEY = _PREFIX + "leader"
# Patroni would refuse an election's winner if these keys describe data that no disk holds any more.
_PATRONI_HISTORY_KEYS = (_PREFIX + "history", _PREFIX + "status", _PREFIX + "initialize")
_PROMOTION_KEY = _PREFIX + "supervisors/promotion"
_DISK_KEY_PREFIX = _PREFIX + "supervisors/disks/"

# Patroni renews the leader's lease every second, and accepts no lifetime below 20 s. Safety does not depend on the
# lease, so the supervisors end it sooner.
MAX_LEASE_AGE_SECONDS = 10


@dataclass(frozen=True)
class SharedState:
    entries: Mapping[str, Entry]
    revision: int

    @property
    def leader_name(self) -> str | None:
        """The holder of Patroni's leader lock, which need not have been promoted."""
        entry = self.entries.get(_LEADER_KEY)
        return entry.value.decode() if entry else None

    @property
    def term(self) -> int | None:
        """The revision at which the leader lock was acquired. A vote is valid for one term."""
        return self.get_revision(_LEADER_KEY)

    @property
    def promotion(self) -> Promotion | None:
        entry = self.entries.get(_PROMOTION_KEY)
        return msgspec.json.decode(entry.value, type=Promotion) if entry else None

    @property
    def primary_name(self) -> str | None:
        """The node that holds the leader lock and was the last to be promoted."""
        promotion = self.promotion
        return promotion.name if promotion and promotion.name == self.leader_name else None

    def get_revision(self, key: str) -> int | None:
        entry = self.entries.get(key)
        return entry.revision if entry else None

    def get_disks(self, min_revision: int) -> dict[str, DiskState | None]:
        """Return what each node announced after `min_revision`: its disk, or None while its server runs."""
        return {
            key.removeprefix(_DISK_KEY_PREFIX): msgspec.json.decode(entry.value, type=DiskState | None)
            for key, entry in self.entries.items()
            if key.startswith(_DISK_KEY_PREFIX) and entry.revision > min_revision
        }


class Coordination:
    """Every method raises RetryLaterError while etcd has no quorum."""

    def __init__(self, configuration: NodeConfiguration) -> None:
        self._name = configuration.name
        self._etcd = EtcdClient(create_http_client(configuration), [configuration.address, *configuration.peers])

    def get_etcd_nodes(self) -> list[NodeAddress]:
        """Return all nodes, first the one whose etcd member answered last."""
        return list(self._etcd.nodes)

    def read_state(self) -> SharedState:
        return SharedState(*self._etcd.read_prefix(_PREFIX))

    def is_ready_for_patroni(self) -> bool:
        """Patroni selects its etcd API by the version that it finds at its start."""
        return self._etcd.has_agreed_version()

    def announce_disk(self, state: SharedState, disk: DiskState | None) -> bool:
        """Announce the disk of the stopped server, or None before the server starts and while it runs.

        Fails if another announcement was applied since `state`, so a delayed request cannot overwrite a later one.
        """
        key = _DISK_KEY_PREFIX + self._name
        return self._etcd.compare_and_set({key: state.get_revision(key)}, {key: msgspec.json.encode(disk)})

    def release_leader_lock(self, name: str) -> bool:
        return self._etcd.compare_and_set({_LEADER_KEY: name.encode()}, {_LEADER_KEY: None})

    def expire_leader_lock(self, state: SharedState) -> bool:
        """Release the leader lock if its holder has stopped renewing it, and return whether it was released."""
        entry = state.entries.get(_LEADER_KEY)
        if entry is None or entry.lease_id is None or self._etcd.get_lease_age(entry.lease_id) < MAX_LEASE_AGE_SECONDS:
            return False
        return self.release_leader_lock(entry.value.decode())

    def record_election(self, disks: Mapping[str, DiskState]) -> bool:
        """Record that this node has won, unless one of `disks` has changed or its server has started."""
        position = disks[self._name].position
        promotion = Promotion(self._name, position.timeline + 1, elected_position=position)
        return self._etcd.compare_and_set(
            {_LEADER_KEY: None} | {_DISK_KEY_PREFIX + name: msgspec.json.encode(disk) for name, disk in disks.items()},
            {
                _PROMOTION_KEY: msgspec.json.encode(promotion),
                _DISK_KEY_PREFIX + self._name: msgspec.json.encode(None),
                **dict.fromkeys(_PATRONI_HISTORY_KEYS),
            },
        )

    def record_promotion(self, state: SharedState, timeline: int) -> bool:
        """Record this node's promotion, if it has held the leader lock and no other was recorded since `state`."""
        return state.leader_name == self._name and self._etcd.compare_and_set(
            {_LEADER_KEY: state.term, _PROMOTION_KEY: state.entries[_PROMOTION_KEY].value},
            {_PROMOTION_KEY: msgspec.json.encode(Promotion(self._name, timeline))},
        )
