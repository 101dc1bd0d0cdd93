"""A drill's freeze of a whole node, around a real sandbox. Run as a script, this file is that node."""

import asyncio
import sys
import time
from math import inf
from pathlib import Path

import pytest

from drills.bench.sandbox import OFFERING, OPENING, running
from drills.real import processes
from drills.real.processes import NodeProcess
from tidepool import process_tree


async def be_a_node(folder):
    async with running("python3", "-c", OPENING + OFFERING.format(threads=3)) as (sandbox, _):
        await sandbox.next_event()
        assert await sandbox.freeze()
        (folder / "ready").touch()
        await asyncio.to_thread(until, (folder / "thawed").exists)
        print("stayed frozen" if await sandbox.stayed_frozen() else "ran")


def until(condition):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def test_a_thaw_leaves_alone_a_job_that_is_frozen_for_a_capture(tmp_path):
    node = NodeProcess(
        [sys.executable, "-m", "tests.drills.test_node_process", str(tmp_path)], tmp_path / "log"
    )
    until((tmp_path / "ready").exists)
    node.freeze()
    node.thaw()
    (tmp_path / "thawed").touch()
    node.wait_until_gone()
    assert (tmp_path / "log").read_text() == "stayed frozen\n"


def test_a_freeze_goes_level_by_level_as_local_pause_does(tmp_path, monkeypatch):
    node = NodeProcess(["sh", "-c", "(sleep 600 & wait) & (sleep 600 & wait) & wait"], tmp_path / "log")
    try:
        until(lambda: len(process_tree.tree(node._process.pid)) == 5)
        monkeypatch.setattr(processes, "wake", (woken := []).extend)
        node.freeze()
        node.thaw()
        assert woken == process_tree.tree(node._process.pid)
    finally:
        node.kill()
        node.wait_until_gone()


def test_a_killed_node_is_gone_though_another_process_has_its_id(tmp_path, monkeypatch):
    node = NodeProcess(["sleep", "60"], tmp_path / "log")
    node.kill()
    until(lambda: node.exit_code is not None)
    monkeypatch.setattr(processes, "_read", lambda path: Path("/proc/1/stat").read_text())
    monkeypatch.setattr(processes.time, "sleep", lambda seconds: pytest.fail("It waits for the other."))
    node.wait_until_gone()


@pytest.mark.parametrize(
    ("trap", "loading_seconds", "code"),
    [("", inf, 0), ("", 0, -15), ("trap 'trap - TERM; kill $$' TERM;", inf, -15)],
)
def test_only_a_node_that_is_still_loading_may_die_of_its_stop(
    tmp_path, monkeypatch, trap, loading_seconds, code
):
    monkeypatch.setattr(processes, "_LOADING_SECONDS", loading_seconds)
    node = NodeProcess(["sh", "-c", f"{trap} echo up; while :; do sleep 0.01; done"], tmp_path / "log")
    until((tmp_path / "log").read_text)
    node.terminate()
    until(lambda: node.exit_code is not None)
    assert node.exit_code == code


if __name__ == "__main__":
    asyncio.run(be_a_node(Path(sys.argv[1])))
