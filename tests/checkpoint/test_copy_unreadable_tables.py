"""A page of a mapped table that the disk cannot give back."""

import signal
import subprocess
import sys

READER = """
import mmap, os, resource, sys
from pathlib import Path
from tidepool.checkpoint.tables import spill

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
spill._area.directory = Path(sys.argv[1])
watch = spill.Watch()
table = spill.zeros(spill.LARGE_BYTES, "u1")
for descriptor in spill._area._descriptors:
    os.ftruncate(descriptor, 0)  # which the kernel answers as it does a bad sector
assert watch.is_clear()
table.sum()
assert not watch.is_clear()
if len(sys.argv) > 2:
    del table
    with open(Path(sys.argv[1], "other"), "w+b") as file:
        file.truncate(spill.LARGE_BYTES)
        other = mmap.mmap(file.fileno(), 0)  # most likely where the table was
        file.truncate(0)
        other[0]
"""


def test_it_does_not_end_the_process_and_nothing_worked_out_from_it_counts(tmp_path):
    assert subprocess.run([sys.executable, "-c", READER, tmp_path], timeout=60).returncode == 0


def test_no_other_mapping_is_given_zeros(tmp_path):
    done = subprocess.run([sys.executable, "-c", READER, tmp_path, "other"], timeout=60)
    assert done.returncode == -signal.SIGBUS
