"""A host knows when it could miss harm to a job, or lose its copies."""

import errno
import os
import re
import subprocess
from pathlib import Path

import pytest

from tidepool.drivers.sandbox.guards import failed_requests, signal_watch
from tidepool.host import safeguards
from tidepool.host.safeguards import IN_MEMORY, NARROW, NO_COUNTS, why_unsafe
from tidepool.model.views import Role
from tidepool.node.service import unit_text


@pytest.fixture
def with_bpf(monkeypatch):
    monkeypatch.setattr(signal_watch, "is_available", lambda: True)
    monkeypatch.setattr(failed_requests, "_open", lambda: None)


def test_an_agent_that_cannot_see_signals_is_unsafe(monkeypatch):
    monkeypatch.setattr(signal_watch, "_kernel", lambda agent: None)
    assert "--service" in why_unsafe(Path("/dev/shm"))


def test_so_is_one_on_a_file_system_whose_refusals_cannot_be_seen(with_bpf):
    assert "is on proc" in why_unsafe(Path("/proc"))


@pytest.mark.parametrize(
    ("user", "error", "unit", "linux", "why"),
    [
        (0, errno.E2BIG, "", "6.12.1-amd64", NO_COUNTS),
        (0, errno.EPERM, "", "5.15.0", NO_COUNTS),
        (0, errno.EINVAL, "", "5.4.0", ""),
        (999, errno.ENOENT, unit_text(Role.HOST), "6.1.0", NO_COUNTS),
        (999, errno.ENOENT, "", "6.1.0", ""),
    ],
    ids=["no room", "root", "old Linux", "service", "older unit"],
)
def test_so_is_one_that_was_refused_the_counts_of_failed_requests(
    with_bpf, monkeypatch, user, error, unit, linux, why
):
    def refuse():
        raise OSError(error, os.strerror(error))

    assert why_unsafe() == ""
    monkeypatch.setattr(failed_requests, "_open", refuse)
    for name, value in re.findall(r"^Environment=(\w+)=(.*)", unit, re.MULTILINE):
        monkeypatch.setenv(name, value)
    monkeypatch.setattr(os, "geteuid", lambda: user)
    monkeypatch.setattr(os, "uname", lambda: os.uname_result(("Linux", "", linux, "", "x86_64")))
    assert why_unsafe() == why


def test_the_unit_mounts_the_counts_where_the_mount_outlives_its_command():
    ways = re.findall(r"^Exec\w+=(.*?)u?mount (?:-t .*)?/run/tidepool-disks$", unit_text(Role.HOST), re.M)
    assert ways == ["-+nsenter --target 1 --mount "] * 2


def test_so_is_one_in_memory(with_bpf):
    assert why_unsafe(Path("/dev/shm")) == IN_MEMORY


@pytest.mark.parametrize(
    ("is_in_memory", "features", "why"),
    [(False, "dir_index", ""), (True, "dir_index", IN_MEMORY), (False, "^dir_index", NARROW)],
)
def test_ext4_is_safe_only_on_a_disk_and_with_an_index(
    with_bpf, mount, tmp_path, memory_path, is_in_memory, features, why
):
    if safeguards.is_in_memory(tmp_path):
        pytest.skip("needs a disk")
    image = (memory_path if is_in_memory else tmp_path) / "image"
    subprocess.run(["mkfs.ext4", "-q", "-O", features, image, "16M"], check=True)
    mount(disk := tmp_path / "disk", "-o", "loop", image)
    assert why_unsafe(disk) == why


@pytest.mark.parametrize(("below", "is_in_memory"), [("zram0", True), ("ram3", True), ("sda", False)])
def test_memory_is_found_beneath_other_devices(monkeypatch, tmp_path, below, is_in_memory):
    (tmp_path / "dm-0/slaves" / below).mkdir(parents=True)
    monkeypatch.setattr(safeguards, "BLOCK_DEVICES", tmp_path)
    monkeypatch.setattr(safeguards, "_mount_of", lambda _: ("ext4", "/dev/dm-0", "rw"))
    assert safeguards.is_in_memory(tmp_path) == is_in_memory
