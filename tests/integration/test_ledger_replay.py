"""A backup of the ledger catches up if the receipts prove that the log gives the same uploads again."""

import shutil

import pytest

from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.ledger.checkpoint import get_checkpoint_path
from fedrouter.client.uploader import upload_log
from fedrouter.errors import LedgerError
from fedrouter.formats.summary import Summary
from tests.support.client_logs import assert_same_content, create_rows
from tests.support.coordinator import MODELS, run_coordinator


class Firm:
    def __init__(self, directory, admin):
        self.directory, self._admin, self.credentials = directory, admin, admin.add_firm("firm", 100)
        (directory / "logs").mkdir()

    def upload_file(self, seed, state_name="state"):
        """Add a file, unless `seed` is None, and complete a round."""
        if seed is not None:
            create_rows(300, seed, models=MODELS).write_parquet(self.directory / f"logs/{seed}.parquet")
        round_id = self._admin.open_round().round_id
        upload_log(self.directory / "logs", self.credentials, self.directory / state_name)
        assert self._admin.wait_for_round(round_id).state == "published"

    def read_uploads(self, state_name):
        return [path.read_bytes() for path in sorted((self.directory / state_name).glob("uploads/*.summary"))]


@pytest.fixture
def firm(tmp_path):
    """`backup` is a copy of `state` after the first upload."""
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        (firm := Firm(tmp_path, coordinator.admin)).upload_file(0)
        shutil.copytree(tmp_path / "state", tmp_path / "backup")
        yield firm
    get_checkpoint_path(firm.credentials).unlink(missing_ok=True)


def test_backup_repeats_the_uploads_of_a_growing_log(firm):
    for seed in (1, None, 2):
        firm.upload_file(seed)
    firm.upload_file(None, "backup")
    *repeated_uploads, last_upload = firm.read_uploads("backup")
    assert repeated_uploads == firm.read_uploads("state")
    assert_same_content(Summary.from_bytes(last_upload), Summary.from_bytes(repeated_uploads[-1]))


@pytest.mark.parametrize("change", ["edited_log", "lost_erasure"])
def test_backup_is_refused_without_a_proof(firm, change):
    if change == "lost_erasure":
        erase_rows(firm.directory / "state", {"client": ["nobody"]})
    firm.upload_file(1)
    if change == "edited_log":
        create_rows(300, 1, models=MODELS)[1:].write_parquet(firm.directory / "logs/1.parquet")
    with pytest.raises(LedgerError, match="is an old or diverged copy with ledger_sequence=1"):
        firm.upload_file(None, "backup")
    assert len(firm.read_uploads("backup")) == 1
