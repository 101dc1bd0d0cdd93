"""An owner's policy that comes from a command."""

import asyncio
from pathlib import Path

import pytest

from tidepool.config.node_file import HostSettings
from tidepool.host.core import idleness
from tidepool.host.core.events import Lending
from tidepool.host.core.idleness import Idleness, Look
from tidepool.host.lending import idle_command, lending
from tidepool.host.lending.idle_command import IdleCommand
from tidepool.host.lending.senses import Senses


@pytest.mark.parametrize(
    ("command", "in_use"),
    [("yes | head -c 1M; cat", False), ("exit 1", True), ("no-such-program", None), ("kill -9 $$", None)],
)
def test_only_an_exit_with_0_means_idle(command, in_use):
    assert IdleCommand(command).says_in_use() is in_use


async def test_a_command_that_hangs_is_ended_with_its_children(tmp_path, monkeypatch):
    monkeypatch.setattr(idle_command, "ANSWER_SECONDS", 0.5)
    assert IdleCommand(f"sleep 1000 {id(tmp_path)} | cat").says_in_use() is None

    def is_left(path):
        try:
            return str(id(tmp_path)).encode() in path.read_bytes()
        except OSError:
            return False

    while any(map(is_left, Path("/proc").glob("[0-9]*/cmdline"))):
        await asyncio.sleep(0.01)


def test_one_failure_costs_no_job_and_a_lasting_one_takes_the_host_back():
    broken, judge = Look(said_in_use=None), Idleness(1).judge
    assert Idleness(1).judge(broken, 0) == idleness.COMMAND_FAILS
    assert [judge(Look(), 0), judge(broken, 1)] == ["", ""]
    assert judge(broken, 1 + idleness.PATIENCE_SECONDS) == idleness.COMMAND_FAILS


async def test_the_host_is_taken_back_when_the_command_says_so(tmp_path, monkeypatch):
    monkeypatch.setattr(lending, "LOOK_SECONDS", 0.01)
    monkeypatch.setattr(idle_command, "REST_SECONDS", 0)
    monkeypatch.setattr(senses := Senses(tmp_path), "other_cores", lambda: 0.0)
    told = asyncio.Queue()
    lender = lending.Lender(
        HostSettings(1, 1, 1, 1, idle_command=f"! test -e {tmp_path}/ada"), told.put_nowait
    )
    lender.allow(True)
    watch = asyncio.create_task(lender.keep_watch(senses, lambda: True))
    assert [await told.get(), await told.get()] == [Lending(False, idleness.UNMEASURED), Lending(True)]
    (tmp_path / "ada").touch()
    assert await told.get() == Lending(False, idleness.SAID_IN_USE)
    watch.cancel()
    await asyncio.wait([watch])


async def test_a_slow_command_hides_no_login(tmp_path, monkeypatch):
    monkeypatch.setattr(lending, "LOOK_SECONDS", 0.01)
    monkeypatch.setattr(idle_command, "REST_SECONDS", 0)
    monkeypatch.setattr(idle_command, "ANSWER_SECONDS", 120)
    monkeypatch.setattr(senses := Senses(tmp_path), "other_cores", lambda: 0.0)
    monkeypatch.setattr(senses, "in_use", (tmp_path / "slow").exists)
    command = f"cd {tmp_path}; echo >>asked; [ $(wc -l <asked) = 2 ] && :>slow;"
    command += " while [ -e slow ]; do sleep 0.1; done"
    told = asyncio.Queue()
    lender = lending.Lender(HostSettings(1, 1, 1, 1, idle_command=command), told.put_nowait)
    lender.allow(True)
    watch = asyncio.create_task(lender.keep_watch(senses, lambda: True))
    try:
        while await asyncio.wait_for(told.get(), 30) != Lending(False, idleness.IN_USE):
            pass
    finally:
        (tmp_path / "slow").unlink()
        watch.cancel()
        await asyncio.wait([watch])
