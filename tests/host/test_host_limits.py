"""The owner's limits on bytes written and on the network, and what the agent gives back."""

import asyncio
import os
import subprocess
import sys
import textwrap

import pytest

from tests.host.test_host_core import ELSEWHERE, FIRST, SECOND, SUCCESS, Script, saved, transfer
from tidepool.config.node_file import HostSettings, NodeFile
from tidepool.config.reader import parse_toml
from tidepool.host.core import events
from tidepool.host.core.wear import WORN, Diary
from tidepool.host.lending import throttle, writes
from tidepool.model.errors import TidepoolError
from tidepool.model.host_messages import Due, Phase, TransferFault
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import GIB

HOUR = 3600
LIMIT = 100 * GIB
IN_RESERVE, SPENT = events.Written(90 * GIB), events.Written(LIMIT)


def test_with_no_limit_the_controller_hears_of_writes_by_the_gib_and_then_by_the_twentieth():
    host, told = Script(), []
    for written in (1, 2, 100, 104, 106):
        host.tell(events.Written(written * GIB))
        told.append(host.vitals.written // GIB)
    assert told == [0, 2, 100, 100, 106]


def test_the_controller_hears_what_is_left_when_it_has_moved_by_a_twentieth():
    host, told = Script(daily_writes=LIMIT), []
    for written in (0, 4, 6, 89, 90, 30):
        host.tell(events.Written(written * GIB))
        told.append((host.vitals.writes_left // GIB, host.vitals.lending))
    assert told == [(90, True), (90, True), (84, True), (1, True), (0, False), (60, True)]


def test_a_runner_saves_once_more_from_the_reserve_and_then_leaves():
    host = Script(daily_writes=LIMIT).run().save(FIRST)
    assert host.tell(IN_RESERVE) == "SetDue"
    assert host.tell(Due("7", 1, 2, 600.0, 600.0)) == ""
    assert host.step(events.SafePoint) == "Capture"
    host.captured(SECOND)
    assert host.instance.phase is Phase.RUNNING
    assert "Remove" in host.news(saved=saved(SECOND))
    assert host.instance.ending.outcome == Outcome(Cause.LOST, detail=WORN)
    assert host.copies == (SECOND,)


def test_the_limit_stops_a_runner_that_does_not_save_but_not_one_that_has_ended():
    running, ended = Script(daily_writes=LIMIT).run(), Script(daily_writes=LIMIT).run()
    ended.step(events.Stopped, SUCCESS)
    assert (running.tell(SPENT), ended.tell(SPENT)) == ("Remove", "")


def test_a_worn_holder_takes_nothing_new_and_keeps_and_serves_what_it_has():
    host = Script(copies=[FIRST], daily_writes=LIMIT, saved=saved(FIRST), runner=ELSEWHERE, epoch=1)
    assert host.tell(transfer(SECOND)) == "ReceiveCopy"
    assert host.tell(IN_RESERVE) == ""
    assert host.tell(SPENT) == "CancelTransfer TransferFailed"
    assert host.tell(transfer(SECOND)) == "TransferFailed"
    assert host.work[0].fault is TransferFault.FULL
    assert host.prepare() == ""
    assert host.instance.ending.outcome == Outcome(Cause.NO_ROOM, detail=WORN)
    assert host.tell(transfer(FIRST, source="me", target="other")) == "SendCopy"
    assert host.tell(SPENT) == ""
    assert host.copies == (FIRST,)


def test_a_copy_or_a_restore_that_would_pass_the_limit_is_not_begun():
    host = Script(copies=[FIRST], daily_writes=GIB // 2, saved=saved(FIRST))
    assert host.tell(transfer(SECOND)) == "TransferFailed"
    assert host.prepare() == ""
    assert host.instance.ending.outcome.cause is Cause.NO_ROOM


def test_a_write_counts_for_a_whole_day_and_a_wrong_clock_does_not_keep_it_longer():
    diary, totals = Diary(), []
    for size, hour in ((5, 0.99), (2, 24.98), (0, 25), (10, 9000), (0, 30), (0, 55)):
        diary.add(size, hour * HOUR)
        totals.append(diary.total)
    assert totals == [5, 7, 2, 10, 10, 0]


async def test_what_a_child_writes_is_counted_and_outlasts_the_agent(tmp_path, monkeypatch):
    if subprocess.check_output(["stat", "-fc%T", tmp_path], text=True).strip() == "tmpfs":
        pytest.skip("nothing in this folder reaches a disk")
    monkeypatch.setattr(writes, "COUNT_SECONDS", 0.01)
    told = asyncio.Queue()
    counting = asyncio.create_task(writes.WriteMeter(tmp_path, LIMIT).keep_counting(told.put_nowait))
    with (tmp_path / "big").open("wb") as file:
        subprocess.run(["cat"], input=os.urandom(4 << 20), stdout=file, check=True)
    assert (await told.get()).last_day >= 4 << 20
    counting.cancel()
    await asyncio.wait([counting])
    assert writes.WriteMeter(tmp_path, LIMIT).last_day >= 4 << 20


async def test_transfers_share_each_direction_of_the_line(monkeypatch):
    waits, limited = [], throttle.Throttle(1000)

    async def sleep(seconds):
        waits.append(max(round(seconds), 0))

    monkeypatch.setattr(throttle.asyncio, "sleep", sleep)
    monkeypatch.setattr(throttle.time, "monotonic", lambda: 7.0)
    for lane in (limited.up, limited.up, limited.down, limited.up, throttle.Throttle().up):
        await lane.admit(2000)
    assert waits == [0, 2, 0, 4]


@pytest.mark.parametrize("rate", [None, 125_001, 12_500_000, 1_250_000_000])
def test_limits_are_written_as_they_are_read(rate):
    limits = HostSettings(1, 1, GIB, GIB, network_rate=rate, daily_writes=rate and LIMIT)
    settings = NodeFile("0.0.0.0:1", host=limits)
    assert parse_toml(settings.as_toml(), NodeFile, "node.toml") == settings


@pytest.mark.parametrize("text", ['network_rate = "5kbit"', "network_rate = 10", 'daily_writes = "0GB"'])
def test_a_limit_that_could_lend_nothing_is_refused(text):
    good = NodeFile("0.0.0.0:1", host=HostSettings(1, 1, GIB, GIB)).as_toml()
    with pytest.raises(TidepoolError, match=rf"line \d+: `{text.split()[0]}`"):
        parse_toml(good + text, NodeFile, "node.toml")


def test_libraries_that_were_paged_out_take_less_memory_and_still_work():
    script = """
        from tidepool import process_tree
        from tidepool.host.lending import footprint
        def resident():
            fields = process_tree.read_fields("/proc/self/status")
            return sum(int(fields[kind].split()[0]) for kind in ("RssFile", "RssShmem"))  # on disk; on tmpfs
        needed = footprint.library_mappings()
        import numpy
        before = resident()
        footprint.page_out(footprint.library_mappings() - needed)
        print(before - resident() > 2000, numpy.arange(5).sum())
    """
    assert subprocess.check_output([sys.executable, "-c", textwrap.dedent(script)]) == b"True 10\n"


def test_the_command_rings_for_a_reclaim_before_it_loads_any_library(tmp_path):
    (tmp_path / "click.py").write_text("raise SystemExit(9)")
    os.mkfifo(tmp_path / "doorbell")
    with open(tmp_path / "doorbell", "r+b", buffering=0) as doorbell:
        for folder in (tmp_path.parent, tmp_path):
            command = [sys.executable, "-m", "tidepool", "host", "reclaim", folder]
            assert subprocess.run(command, cwd=tmp_path, check=False).returncode == 9
        assert [(path / "reclaimed").exists() for path in (tmp_path.parent, tmp_path)] == [False, True]
        assert doorbell.read(9) == b"!"
