"""The few etcd calls that the supervisors need, over etcd's JSON gateway with mutual TLS."""

import base64
import ssl
from collections import deque
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import httpx

from fedrouter.cluster.store.configuration import NodeAddress, NodeConfiguration
from fedrouter.errors import RetryLaterError

REQUEST_TIMEOUT_SECONDS = 1.0


class Entry(NamedTuple):
    """`revision` is that of the last write, and `lease_id` is None for a permanent key."""

    value: bytes
    revision: int
    lease_id: str | None


def create_tls_context(configuration: NodeConfiguration, purpose: ssl.Purpose) -> ssl.SSLContext:
    """Return a context that presents this node's certificate, and accepts only those of the store's CA."""
    context = ssl.create_default_context(purpose, cafile=configuration.ca_path)
    context.load_cert_chain(configuration.certificate_path, configuration.key_path)
    context.verify_mode = ssl.CERT_REQUIRED
    return context


def create_http_client(configuration: NodeConfiguration) -> httpx.Client:
    context = create_tls_context(configuration, ssl.Purpose.SERVER_AUTH)
    return httpx.Client(verify=context, timeout=REQUEST_TIMEOUT_SECONDS, trust_env=False)


def _encode_bytes(value: str | bytes) -> str:
    return base64.b64encode(value.encode() if isinstance(value, str) else value).decode()


def _create_comparison(key: str, expected: bytes | int | None) -> dict[str, str]:
    comparison = {"key": _encode_bytes(key), "result": "EQUAL"}
    if isinstance(expected, bytes):
        return comparison | {"target": "VALUE", "value": _encode_bytes(expected)}
    return comparison | {"target": "MOD", "mod_revision": str(expected or 0)}


class EtcdClient:
    """Each call tries each of `nodes` once, and raises RetryLaterError if none reaches a quorum."""

    def __init__(self, http_client: httpx.Client, nodes: Sequence[NodeAddress]) -> None:
        self._http_client = http_client
        # The node that answered last comes first.
        self.nodes = deque(nodes)

    def send_request(self, path: str, body: Mapping[str, object] | None = None) -> Any:
        for _ in range(len(self.nodes)):
            url = self.nodes[0].etcd_client_url + path
            try:
                response = self._http_client.request("GET" if body is None else "POST", url, json=body)
                return response.raise_for_status().json()
            except (httpx.HTTPError, ssl.SSLError) as error:
                failure = f"{url}: {type(error).__name__}: {error}"
                self.nodes.rotate(-1)
        raise RetryLaterError(f"no etcd member reached a quorum; last tried {failure}")

    def has_agreed_version(self) -> bool:
        """A new cluster reports version 3.0 until its leader has reached every member."""
        return str(self.send_request("/version")["etcdcluster"]) not in ("3.0.0", "not_decided")

    def has_quorum(self) -> bool:
        try:
            self.read_prefix("/quorum")
        except RetryLaterError:
            return False
        return True

    def read_prefix(self, prefix: str) -> tuple[dict[str, Entry], int]:
        """Return the entries below `prefix` and the store's revision, from one linearizable read."""
        reply = self.send_request(
            "/v3/kv/range", {"key": _encode_bytes(prefix), "range_end": _encode_bytes(prefix + "~")}
        )
        entries = {
            base64.b64decode(item["key"]).decode(): Entry(
                base64.b64decode(item.get("value", "")), int(item["mod_revision"]), item.get("lease")
            )
            for item in reply.get("kvs", ())
        }
        return entries, int(reply["header"]["revision"])

    def compare_and_set(self, expected: Mapping[str, bytes | int | None], updates: Mapping[str, bytes | None]) -> bool:
        """Apply `updates` atomically if each key has its `expected` value or revision. None is an absent key."""
        comparisons = [_create_comparison(key, value) for key, value in expected.items()]
        operations = [
            {"request_delete_range": {"key": _encode_bytes(key)}}
            if value is None
            else {"request_put": {"key": _encode_bytes(key), "value": _encode_bytes(value)}}
            for key, value in updates.items()
        ]
        return bool(self.send_request("/v3/kv/txn", {"compare": comparisons, "success": operations}).get("succeeded"))

    def get_lease_age(self, lease_id: str) -> int:
        """Return the seconds since the lease was last renewed."""
        reply = self.send_request("/v3/kv/lease/timetolive", {"ID": lease_id})
        return int(reply.get("grantedTTL", 0)) - int(reply.get("TTL", 0))

    def replace_member(self, peer_url: str) -> list[str]:
        """Replace the member at `peer_url` by one with a new ID. Return the peer URLs of all members."""
        for member in self.send_request("/v3/cluster/member/list", {})["members"]:
            if peer_url in member["peerURLs"]:
                self.send_request("/v3/cluster/member/remove", {"ID": member["ID"]})
        members = self.send_request("/v3/cluster/member/add", {"peerURLs": [peer_url]})["members"]
        return [url for member in members for url in member["peerURLs"]]
