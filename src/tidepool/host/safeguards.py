"""Whether this agent would see all the harm that its machine can do to a job (rule 12)."""

import subprocess
from pathlib import Path

from tidepool.drivers.sandbox.guards import brief_fills, signal_watch

# On these, `host_disk.py` knows of every moment at which a write could have been refused.
WATCHED_FILE_SYSTEMS = ("ext4", "xfs", "btrfs", "tmpfs")
NO_BPF = (
    "Its agent cannot see signals that others send to a job. "
    "Join it with --service on Linux 5.19 or newer, or run it as root."
)


def why_unsafe(folder: Path) -> str:
    """Empty if it is safe. It blocks."""
    if not signal_watch.is_available():
        return NO_BPF
    kind = _file_system(folder)
    if kind not in WATCHED_FILE_SYSTEMS or (kind == "tmpfs" and not brief_fills.counts_pages()):
        return f"Its folder is on {kind}, where a refused write can go unseen. Use ext4, XFS or btrfs."
    return ""


def _file_system(folder: Path) -> str:
    command = ("/bin/findmnt", "--noheadings", "--output", "FSTYPE", "--target", folder)
    kinds = subprocess.run(command, capture_output=True, text=True, check=False).stdout.split()
    return kinds[-1] if kinds else "an unknown file system"
