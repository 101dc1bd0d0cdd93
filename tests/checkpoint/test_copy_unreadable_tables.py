"""A page of a mapped table that the disk cannot give back."""

import subprocess
import sys

import pytest

READER = """
import os, resource, sys
from pathlib import Path
from tidepool.checkpoint.tables import spill

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
spill._area.directory = Path(sys.argv[1])
table = spill.zeros(spill.LARGE_BYTES, "u1")
for descriptor in spill._area._descriptors:
    os.ftruncate(descriptor, 0)  # which the kernel answers as it does a bad sector
try:
    table.sum()
except OSError:
    pass
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 117: it is SIGBUS")
def test_it_does_not_end_the_process(tmp_path):
    assert subprocess.run([sys.executable, "-c", READER, tmp_path], timeout=60).returncode == 0
