"""A disk that runs out of inodes, fills or stalls harms only what it must."""

import asyncio
import os
import threading
from types import SimpleNamespace

import pytest

from tests.vault.test_vault_damage import LINES, print_lines
from tidepool import durable
from tidepool.broker.room import lack_of_room
from tidepool.broker.vault import condition
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace
from tidepool.files import blobs
from tidepool.model.errors import Code, TidepoolError


@pytest.fixture
def few_inodes(tmp_path, monkeypatch):
    """Gives how many of 400 are free."""
    real = os.statvfs

    def free():
        return 400 - sum(1 for _ in tmp_path.rglob("*"))

    def statvfs(path):
        found = {name: getattr(real(path), name) for name in dir(real(path)) if name.startswith("f_")}
        return SimpleNamespace(**found | {"f_files": 400, "f_favail": free()})

    monkeypatch.setattr(os, "statvfs", statvfs)
    return free


def test_small_jobs_leave_the_ledger_its_inodes_and_running_jobs_go_on(tmp_path, few_inodes):
    disk, line = Disk(tmp_path), blobs.encode(b"hello")

    def fill():
        for job in range(1, 200):
            disk.put(Namespace.of_job("ada", str(job)), *line)

    with pytest.raises(TidepoolError, match="disk is full"):
        fill()
    assert few_inodes() >= 100
    disk.put(Namespace.of_job("ada", "1"), *blobs.encode(b"another line"))
    assert not lack_of_room("b1", tmp_path)
    for number in range(few_inodes()):
        (tmp_path / f"other-{number}").touch()
    assert "no inodes" in lack_of_room("b1", tmp_path)


def test_one_user_leaves_inodes_for_the_others_and_is_held_only_after_a_collection(tmp_path, few_inodes):
    disk = Disk(tmp_path)
    for job in range(1, 130):
        disk.put(Namespace.of_job("ada", str(job)), *blobs.encode(b"hello"))
    disk.require_room(Namespace.of_job("bob", "201"), 100)
    for code in (Code.UNAVAILABLE, Code.UNAVAILABLE, Code.OVER_QUOTA):
        with pytest.raises(TidepoolError, match="files left for all users") as refusal:
            disk.require_room(Namespace.of_job("ada", "200"), 100)
        assert refusal.value.code is code
        disk.space.collections += 1


async def test_a_full_broker_fetches_each_segment_no_more_than_twice(three):
    three.running["b2"].replicas.disk.reserve, paths = 1 << 60, []
    job, receipts = await print_lines(three)
    three.on_request = lambda request: paths.append((request.host, request.path))
    assert await three.read("b2", job, receipts[-1].after) == b"".join(LINES)
    assert max(paths.count(each) for each in paths if "/blobs/" in each[1]) <= 2


async def test_a_stalled_disk_is_named_and_sends_its_askers_elsewhere(one, monkeypatch):
    vault, thawed = one.running["b1"], threading.Event()
    monkeypatch.setattr(condition, "LOOK_SECONDS", 0.001)
    monkeypatch.setattr(durable, "sync_directory", lambda path: thawed.wait())
    watching = asyncio.create_task(vault.replicas.disk.condition.run())
    stuck = asyncio.create_task(vault.replicas.off_loop(thawed.wait))
    try:
        while "stalled" not in await vault.disk_trouble(others_can_serve=False):
            await asyncio.sleep(0.01)
        assert not stuck.done()
        await vault.disk_trouble(others_can_serve=True)
        for work in (stuck, vault.replicas.off_loop(int)):
            with pytest.raises(TidepoolError, match="stalled"):
                await work
        thawed.set()
        while "stalled" in await vault.disk_trouble(others_can_serve=True):
            await asyncio.sleep(0.01)
        assert await vault.replicas.off_loop(int) == 0
    finally:
        thawed.set()
        watching.cancel()
