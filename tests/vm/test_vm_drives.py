import io
import os
import subprocess
import tarfile
import time

import pytest

from tidepool.client.drives import drives_of
from tidepool.model.errors import TidepoolError


def test_the_same_files_make_the_same_drives_so_that_a_key_can_be_repeated(tmp_path):
    (tmp_path / "tools/bin").mkdir(parents=True)
    (tmp_path / "tools/bin/run").write_text("true")

    def made():
        with drives_of(
            tmp_path / "tools", {"a": tmp_path / "tools", "b": tmp_path / "tools/bin/run"}
        ) as drives:
            return {name: (path.read_bytes(), path.stat().st_mtime) for name, path in drives.items()}

    first = made()
    time.sleep(1.1)  # a drive's times are whole seconds
    assert made() == first
    assert sorted(first) == [".software", "a", "b"]


def test_a_missing_tool_is_named(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", "")
    with pytest.raises(TidepoolError, match="apt install squashfs-tools-ng"), drives_of(tmp_path, {}):
        pass


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 995: a drive's times are whole seconds")
def test_a_drive_knows_which_of_two_files_is_newer(tmp_path):
    for name, seconds in (("genome", 1e9 + 0.2), ("index", 1e9 + 0.7)):
        (tmp_path / name).touch()
        os.utime(tmp_path / name, (seconds, seconds))
    with drives_of(None, {"ref": tmp_path}) as drives:
        archive = subprocess.check_output(["sqfs2tar", drives["ref"]])
    with tarfile.open(fileobj=io.BytesIO(archive)) as files:
        times = {os.path.basename(each.name): each.mtime for each in files}
    assert times["index"] > times["genome"]
