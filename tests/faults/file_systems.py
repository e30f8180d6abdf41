"""Gives a data directory its own ext4 on a loop device, so that a power loss and a full disk are the kernel's own.

This needs root. Under `unshare --mount`, no mount outlives a killed campaign.
"""

import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
import threading
from pathlib import Path

from tests.support.cluster import wait_until

# The image is sparse. A machine of the replicated store needs 3 GB beside its database.
_IMAGE_SIZE = 4 << 30
_LOOP_DEVICE_MAJOR = 7
# EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH, which writes neither the journal nor any dirty page.
_SHUTDOWN_REQUEST, _SHUTDOWN_FLAGS = 0x8004587D, struct.pack("I", 2)
_MKFS_COMMAND = "mkfs.ext4", "-q", "-m0", "-E", "lazy_itable_init=1,lazy_journal_init=1"


def _get_image_path(directory):
    return Path(f"{directory}.ext4")


def has_file_system(directory):
    return os.path.ismount(directory) and _get_image_path(directory).exists()


def _mount_image(directory):
    subprocess.run(["mount", "-o", "loop,noinit_itable", _get_image_path(directory), directory], check=True)


@contextlib.contextmanager
def mount_file_system(directory):
    """Move the content of `directory`, which no process may be using, to a new file system at the same path."""
    (directory := Path(directory)).mkdir(0o700, parents=True, exist_ok=True)
    with _get_image_path(directory).open("xb") as image:
        image.truncate(_IMAGE_SIZE)
    subprocess.run([*_MKFS_COMMAND, image.name], check=True)
    content_directory = directory.rename(f"{directory}.content")
    directory.mkdir(0)
    _mount_image(directory)
    try:
        (directory / "lost+found").rmdir()
        subprocess.run(["cp", "-a", f"{content_directory}/.", directory], check=True)
        subprocess.run(["sync", "--file-system", directory], check=True)
        shutil.rmtree(content_directory)
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def mount_data_directories(cluster, stack):
    """Give each stopped process a file system until `stack` closes. A replicated store's coordinators have no data."""
    for directory in sorted({info.data_directory for info in cluster.processes}):
        if not (cluster.settings.replicated and Path(directory).name == "coordinator"):
            stack.enter_context(mount_file_system(directory))


def cut_power(directory):
    """Discard every write that has not reached the device, and recover from the journal. Kill its users first."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        # On any other directory, the request would stop the machine's own file system.
        if not (has_file_system(directory) and os.major(os.fstat(descriptor).st_dev) == _LOOP_DEVICE_MAJOR):
            raise ValueError(f"directory={directory} is not a file system of mount_file_system")
        fcntl.ioctl(descriptor, _SHUTDOWN_REQUEST, _SHUTDOWN_FLAGS)
    finally:
        os.close(descriptor)
    wait_until(lambda: subprocess.run(["umount", directory], capture_output=True).returncode == 0)
    _mount_image(directory)


@contextlib.contextmanager
def fill_file_system(directory):
    """Take all free blocks, and also those that become free during the block. This writes no data to the image."""
    if not has_file_system(directory):
        raise ValueError(f"directory={directory} is not a file system of mount_file_system")
    stop_event = threading.Event()
    # Without a name, no process of the product can see or delete it.
    descriptor = os.open(directory, os.O_TMPFILE | os.O_WRONLY, 0o600)

    def take_free_blocks():
        for size in (1 << 28, 1 << 24, 1 << 20, 1 << 16, 1 << 12):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, size)

    def keep_full():
        while not stop_event.wait(0.2):
            take_free_blocks()

    take_free_blocks()
    (thread := threading.Thread(target=keep_full, daemon=True)).start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()
        os.close(descriptor)
