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


def test_a_drive_keeps_hard_links_and_never_rounds_a_time_up(tmp_path):
    (tmp_path / "a").write_text("text")
    os.utime(tmp_path / "a", ns=(0, 1_700_000_000_999_999_999))
    os.link(tmp_path / "a", tmp_path / "b")
    with drives_of(None, {"ref": tmp_path}) as drives:
        archive = subprocess.check_output(["sqfs2tar", drives["ref"]])
    with tarfile.open(fileobj=io.BytesIO(archive)) as files:
        assert files.getmember("data/b").linkname == "data/a"
        assert files.getmember("data/a").mtime == 1_700_000_000


def test_a_packer_that_fails_early_is_quoted(tmp_path, monkeypatch):
    (tmp_path / "tar2sqfs").write_text("#!/bin/sh\necho no room >&2; exit 1\n")
    (tmp_path / "tar2sqfs").chmod(0o755)
    (tmp_path / "large").write_bytes(b"x" * (1 << 20))
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    with pytest.raises(TidepoolError, match="no room"), drives_of(None, {"a": tmp_path / "large"}):
        pass
