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
