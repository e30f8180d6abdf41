"""What all machines of a run share: the simulated cooperative, the certificates and the credentials."""

import json
import sys
from dataclasses import asdict, dataclass
from functools import cached_property  # noqa: TID251
from pathlib import Path

import msgspec

from fedrouter.cluster.store.certificates import CertificateAuthority
from fedrouter.coordinator.admin_client import generate_token
from fedrouter.coordinator.settings import initialize_coordinator
from fedrouter.embedders import resolve_embedder
from fedrouter.formats.credentials import load_credentials
from fedrouter.simulation.legal import LegalWorld

ROUND_NAMES = ("first", "1% new", "unchanged")
FEDROUTER = (sys.executable, "-m", "fedrouter")


@dataclass(frozen=True)
class Plan:
    directory: Path
    # One for each coordinator. Several share the store at `database_url`, and the last of them is lost.
    hosts: list[str]
    database_url: str | None
    port: int
    firm_count: int
    scale: float
    seed: int
    # Decisions per second of all firms together. A firm's share is that of its log.
    decision_rate: float

    @cached_property
    def world(self):
        row_counts = round(self.scale * 20_000), round(self.scale * 2_000_000)
        return LegalWorld(self.seed, self.firm_count, *row_counts, round_growth=0.01, discount_share=0.5)

    @cached_property
    def row_counts(self):
        return json.loads((self.directory / "row-counts.json").read_text())

    @property
    def has_faults(self):
        return len(self.hosts) > 1

    def is_firm_lost(self, firm_index):
        return self.has_faults and firm_index % 5 == 2

    def get_credentials_path(self, role, firm_index):
        return self.directory / "credentials" / f"{role}-{firm_index}.json"

    def load_credentials(self, role, firm_index):
        return load_credentials(self.get_credentials_path(role, firm_index))


def load_plan(directory):
    return Plan(directory.absolute(), **json.loads((directory / "plan.json").read_text()))


def write_plan(plan):
    (plan.directory / "credentials").mkdir(parents=True)
    authority, world = CertificateAuthority(), plan.world
    certificate, key = authority.issue_certificate("coordinator", plan.hosts, is_client=False)
    (plan.directory / "coordinator.pem").write_bytes(certificate + key)
    admin = initialize_coordinator(
        plan.directory / "coordinator",
        world.model_specs,
        [f"https://{host}:{plan.port - index}" for index, host in enumerate(plan.hosts)],
        database_url=plan.database_url,
        embedder=resolve_embedder("default"),
        ca_certificate=authority.certificate.decode(),
    )
    for index, firm_id in enumerate(world.firm_ids):
        for role, name in (("firm", firm_id), ("node", f"{firm_id}-node")):
            credentials = msgspec.structs.replace(admin, role=role, name=name, token=generate_token())
            credentials.save(plan.get_credentials_path(role, index))
    row_counts = [world.get_firm(index).row_count for index in range(plan.firm_count)]
    (plan.directory / "row-counts.json").write_text(json.dumps(row_counts))
    fields = {name: value for name, value in asdict(plan).items() if name != "directory"}
    (plan.directory / "plan.json").write_text(json.dumps(fields))
