"""An flock outlives its taker, and then only the host's /proc lists it.

On a file that the job shares with others, nothing tells whether one of the job's mappings holds it.
"""

import os
from collections import Counter
from pathlib import Path

import msgspec

from tidepool.drivers.snapshot import image_files, layout


def doubtful_file(image: Path) -> str:
    """The path of one that has more such locks than the frozen job's descriptors hold, if any."""
    files = msgspec.json.decode(
        image_files.read(image / layout.SHARED_FILES), type=dict[str, tuple[str, int]]
    )
    lines = map(str.split, Path("/proc/locks").read_text().splitlines() if files else ())
    counts = Counter(
        its[5] for its in lines if its[1] == "FLOCK" and its[5] in files and _has_ended(int(its[4]))
    )
    return next((files[name][0] for name, count in counts.items() if count > files[name][1]), "")


def _has_ended(pid: int) -> bool:
    try:
        os.getsid(pid)  # /proc may hide other users' processes
    except ProcessLookupError:
        return True
    return False
