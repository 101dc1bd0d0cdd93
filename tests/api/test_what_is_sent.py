"""No half-written input is submitted, and nothing but what was named leaves the machine without a word."""

import os
import subprocess
import sys
from functools import cache

import pytest

from tests.files.test_bundles import link_up, write
from tidepool.client import JobSpec, TidepoolError
from tidepool.files.bundle import Kind
from tidepool.files.environments import packed_software
from tidepool.files.pack import pack_inputs

SPEC = JobSpec(("true",))


@pytest.mark.parametrize("grown", ["reads/a", "reads/another"])
def test_an_input_that_grows_while_it_is_sent_is_refused(ada, tmp_path, grown):
    @cache
    def grow():
        with (tmp_path / grown).open("ab") as file:
            file.write(b"more")

    os.utime(write(tmp_path / "reads", {"a": b"begun"}), (0, 0))
    with pytest.raises(TidepoolError, match=r"reads.* changed while"):
        ada.submit(SPEC, inputs=[tmp_path / "reads"], progress=lambda *_: grow())
    assert not list(ada.jobs())


def test_an_input_that_a_resting_program_has_open_is_named(ada, tmp_path, caplog, monkeypatch):
    monkeypatch.setattr("tidepool.files.stillness.WATCH_SECONDS", 0)
    with (tmp_path / "download").open("wb") as file:
        writer = subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE, stdout=file)
    ada.submit(SPEC, inputs=[tmp_path / "download"])
    writer.communicate(b"\n")
    assert f"Process {writer.pid} still has" in caplog.text


def kinds_in(packed):
    return {entry.path.decode(): entry.kind for entry in packed.entries}


def test_an_absolute_link_in_software_does_not_send_a_folder_of_this_machine(tmp_path, caplog):
    write(tmp_path, {"run/mine": b"private", "tools/var/a": b""})
    link_up(tmp_path, {"tools/var/run": tmp_path / "run"})
    with packed_software(tmp_path / "tools") as packed:
        assert kinds_in(packed)["var/run"] is Kind.SYMLINK
    assert "Only the link is sent" in caplog.text


def test_an_unpacked_system_keeps_its_links_and_any_other_copy_is_named(tmp_path, caplog):
    write(tmp_path, {"mine": b"private", "in/debian/etc/a": b"", "in/debian/usr/a": b""})
    link_up(tmp_path, {"in/debian/etc/resolv.conf": tmp_path / "mine", "in/wanted": "../mine"})
    kinds = kinds_in(pack_inputs([(".", tmp_path / "in")]))
    assert (kinds["debian/etc/resolv.conf"], kinds["wanted"]) == (Kind.SYMLINK, Kind.FILE)
    assert f"in/wanted' leads to '{tmp_path}/mine', outside what you named. A copy" in caplog.text
