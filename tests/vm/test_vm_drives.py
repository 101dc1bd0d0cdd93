import os
import subprocess
import time

import pytest

from tidepool.client.drives import drives_of
from tidepool.client.ext4 import find_tool
from tidepool.files.pack import pack_inputs
from tidepool.model.errors import TidepoolError


def test_the_same_files_make_the_same_drives_so_that_a_key_can_be_repeated(tmp_path):
    (tmp_path / "tools/bin").mkdir(parents=True)
    (tmp_path / "tools/bin/run").write_text("true")

    def made():
        with drives_of(
            tmp_path / "tools", {"a": tmp_path / "tools", "b": tmp_path / "tools/bin/run"}
        ) as drives:
            return {name: (path.read_bytes(), path.stat().st_mtime) for name, (path, *_) in drives.items()}

    first = made()
    time.sleep(1.1)  # mke2fs's clock counts whole seconds
    assert made() == first
    assert sorted(first) == [".software", "a", "b"]


def test_a_missing_tool_is_named(tmp_path, monkeypatch):
    monkeypatch.setattr("shutil.which", lambda name, path=None: None)
    with pytest.raises(TidepoolError, match="apt install e2fsprogs"), drives_of(tmp_path, {}):
        pass


def test_a_drive_is_sound_and_its_holes_and_spare_room_cost_nothing(tmp_path):
    with (tmp_path / "sparse").open("wb") as file:
        file.seek(1 << 30)
        file.write(b"x" * 200_000_000)  # more than one group of blocks
    with drives_of(None, {"ref": tmp_path}) as drives:
        subprocess.run([find_tool("e2fsck"), "-fn", drives["ref"].file], check=True)
        assert pack_inputs([("data", drives["ref"].file)]).bundle.size < 200_200_000


def test_a_packer_that_fails_early_is_quoted(tmp_path, monkeypatch):
    (tmp_path / "mke2fs").write_text("#!/bin/sh\necho no room >&2; exit 1\n")
    (tmp_path / "mke2fs").chmod(0o755)
    (tmp_path / "large").write_bytes(b"x" * (1 << 20))
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    with pytest.raises(TidepoolError, match="no room"), drives_of(None, {"a": tmp_path / "large"}):
        pass
