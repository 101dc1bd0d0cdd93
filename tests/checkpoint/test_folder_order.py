import os
import random
import tempfile
from pathlib import Path

import pytest

from tests.checkpoint.copy_helpers import restored, save


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 996: a restore reorders a folder's listing"
)
def test_a_restored_folder_is_listed_in_the_same_order(runner, tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as work:
        for number in random.Random(1).sample(range(30), 30):
            Path(work, f"case{number}").touch()
        assert os.listdir(restored(runner, save(runner, Path(work), 1), tmp_path)) == os.listdir(work)
