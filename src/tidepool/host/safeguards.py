"""Whether this agent would see all the harm that its machine can do to a job (rule 12), and keep a copy."""

import os
import subprocess
from pathlib import Path

from tidepool.drivers.sandbox.guards import failed_requests, signal_watch
from tidepool.drivers.sandbox.memory_folders import NARROW, keeps_wide_positions

# On these, `host_disk.py` knows of every moment at which a write could have been refused.
WATCHED_FILE_SYSTEMS = ("ext4", "xfs", "btrfs")
NO_BPF = (
    "Its agent cannot see signals that others send to a job. "
    "Join it with --service on Linux 5.19 or newer, or run it as root."
)
NO_COUNTS = (
    "Linux refused to count its disks' failed reads and writes. "
    "Its log says why. End other programs that trace block requests, and start its agent again."
)
IN_MEMORY = "Its folder is in memory, so its copies would go with the next boot. Put it on a disk."
BLOCK_DEVICES = Path("/sys/class/block")


def why_unsafe(*folders: Path) -> str:
    """Empty if it is safe. It blocks."""
    if not signal_watch.is_available():
        return NO_BPF
    for folder in folders:
        if is_in_memory(folder):
            return IN_MEMORY
        if (kind := _mount_of(folder)[0]) not in WATCHED_FILE_SYSTEMS:
            return f"Its folder is on {kind}, where a refused write can go unseen. Use ext4, XFS or btrfs."
        if not keeps_wide_positions(folder):
            return NARROW
    return NO_COUNTS if failed_requests.are_refused() else ""


def is_in_memory(path: Path) -> bool:
    """Also through any layers, as a live system has them. It blocks."""
    kind, source, options = _mount_of(path)
    if kind == "overlay":
        upper = Path(dict(each.partition("=")[::2] for each in options.split(",")).get("upperdir", ""))
        return upper.is_absolute() and upper.exists() and _mount_of(upper)[0] != kind and is_in_memory(upper)
    if source.startswith("/dev/"):
        return _is_memory_device(Path(os.path.realpath(source)).name)
    return kind in ("tmpfs", "ramfs", "rootfs")


def _is_memory_device(name: str) -> bool:
    device = (BLOCK_DEVICES / name).resolve()
    if (device / "partition").exists():
        device = device.parent
    if (backing := device / "loop/backing_file").exists():
        folder = Path(backing.read_text().rstrip("\n")).parent  # the file itself may have been deleted
        return _mount_of(folder)[1] != f"/dev/{name}" and is_in_memory(folder)  # it may cover its own file
    below = (each.name for each in device.glob("slaves/*"))
    return device.name.startswith(("ram", "zram")) or any(map(_is_memory_device, below))


def _mount_of(path: Path) -> tuple[str, str, str]:
    """The kind of its file system, its source and its options."""
    columns = ("--output", "FSTYPE,SOURCE,OPTIONS")
    command = ("/bin/findmnt", "--noheadings", "--raw", "--nofsroot", *columns, "--target", path)
    lines = subprocess.run(command, capture_output=True, text=True, check=False).stdout.splitlines()
    kind, source, options = lines[-1].split(" ") if lines else ("an unknown file system", "", "")
    return kind, source, options
