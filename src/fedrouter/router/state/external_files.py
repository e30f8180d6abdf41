"""Large files that a node keeps outside its data directory, where nothing else would delete them before a reboot."""

import os
from contextlib import suppress
from pathlib import Path

from fedrouter.router.state.locks import is_file_locked
from fedrouter.router.state.table_store import save_changed_file

# A file with this suffix holds the path of the data directory that uses the file without it.
_OWNER_SUFFIX = ".owner-v1"
# A missing data directory may be in the middle of a restore, or in another container.
_RETAINED_ORPHAN_COUNT = 4


def register_external_file(path: Path, data_directory: Path) -> None:
    """Record the owner of `path`, and delete the oldest files of its kind whose data directory is gone.

    A locked file stays: its user is running, perhaps in a container whose data directory this process cannot see.
    """
    orphans = []
    for owner_path in path.parent.glob(f"*{path.suffix}{_OWNER_SUFFIX}"):
        with suppress(OSError):
            if not os.path.exists(owner_path.read_bytes()) and not is_file_locked(owner_path.with_suffix("")):
                orphans.append((owner_path.stat().st_mtime_ns, owner_path))
    for _, owner_path in sorted(orphans)[:-_RETAINED_ORPHAN_COUNT]:
        if (orphan_path := owner_path.with_suffix("")) != path:
            with suppress(OSError):
                orphan_path.unlink(missing_ok=True)
                owner_path.unlink()
    with suppress(OSError):
        save_changed_file(owner_path := Path(f"{path}{_OWNER_SUFFIX}"), os.fsencode(data_directory.resolve()))
        owner_path.touch()
