"""A reclaim stops a host's jobs at once, and they are saved for as long as its owner can spare that."""

import asyncio
import os
import subprocess
import sys
import time
from itertools import product
from math import inf
from unittest.mock import Mock

import pytest

from tests.host.test_host_core import ELSEWHERE, FIRST, SECOND, SUCCESS, Script, saved
from tidepool.drivers.sandbox import cgroups
from tidepool.host.core import effects, events
from tidepool.host.core.stops import HALT_SECONDS, RECLAIM_SECONDS
from tidepool.host.lending import vacating
from tidepool.host.lending.headroom import Headroom
from tidepool.host.lending.throttle import Lane
from tidepool.model.host_messages import SMALL_DRAFTS_BYTES, Parked, Phase
from tidepool.model.job import Cause, Checkpoint, Outcome, Output, Proposal, Trial
from tidepool.model.spec import GIB, JobSpec

RECLAIM = events.Lending(False)
EXITS = JobSpec(("true",), checkpoint="exit")


def halted():
    host = Script().run()
    host.wait(100)
    assert host.tell(RECLAIM) == "Halt"
    return host


def captured():
    host = halted()
    assert host.step(events.SafePoint) == "Capture"
    assert host.work[0].stays_stopped
    assert host.captured(FIRST) == "Kill"
    return host


def test_the_job_is_stopped_and_its_capture_outlasts_it_until_the_epoch_closes():
    host = captured()
    assert (host.instance.phase, host.instance.ending.outcome.cause) == (Phase.ENDED, Cause.LOST)
    assert host.instance.proposal.must_be_saved
    assert host.core.draft_bytes == SMALL_DRAFTS_BYTES < host.core.saving_bytes
    assert "Remove" in host.news(saved=saved(FIRST), runner=None, epoch=0)
    assert (host.core.vacating, host.core.saving_bytes) == (0, SMALL_DRAFTS_BYTES)


def test_the_last_capture_waits_for_the_one_in_flight_and_the_wait_is_no_running_time():
    host = Script().run()
    assert host.step(events.SafePoint) == "Capture"
    host.wait(10)
    assert host.tell(RECLAIM) == "Halt"
    assert host.step(events.SafePoint) + host.captured(FIRST) + host.wait(2 * HALT_SECONDS) == ""
    assert host.instance.stays_stopped
    assert host.news(saved=saved(FIRST)) == "Capture"
    assert host.work[0].ran_seconds == 10
    assert host.captured(SECOND) == "Kill"


def test_a_job_that_was_stopped_never_runs_on_there():
    host = halted()
    assert host.tell(events.Lending(True)) == ""
    assert host.step(events.SafePoint) == "Capture"
    assert host.step(events.CaptureFailed, "It has no room.") == "Remove"
    assert host.instance.ending.outcome.detail.endswith("could not be captured. It has no room")


@pytest.mark.parametrize("stage", [halted, captured])
def test_all_goes_when_the_owner_needs_the_memory(stage):
    host = stage()
    assert host.tell(events.MemoryWanted()) == "Remove"
    assert "its memory was needed" in host.instance.ending.outcome.detail
    assert not host.core.vacating


def test_a_job_that_will_not_stop_goes_at_a_deadline():
    host = halted()
    assert (host.wait(HALT_SECONDS - 1), host.wait(1)) == ("", "Remove")


def test_so_does_a_capture_that_finds_no_room_on_the_disk():
    host = captured()
    assert (host.wait(RECLAIM_SECONDS - 1), host.wait(1)) == ("Spill", "Remove")


@pytest.mark.parametrize("is_behind_another", [False, True])
def test_a_last_capture_that_no_peer_has_by_the_deadline_is_kept_on_the_disk(is_behind_another):
    host, last = Script().run(), SECOND if is_behind_another else FIRST
    if is_behind_another:
        assert host.step(events.SafePoint) + host.captured(FIRST) == "Capture"
    assert host.tell(RECLAIM) + " " + host.step(events.SafePoint) + host.wait(600) == "Halt Capture"
    assert host.captured(last) + " " + host.wait(300) == "Kill Spill"
    host.step(events.Spilled)
    assert (host.core.vacating, host.tell(events.MemoryWanted()), host.wait(3000)) == (0, "", "")
    if is_behind_another:
        assert host.instance.ending is None
        host.news(saved=saved(FIRST))
    assert (host.instance.proposal.checkpoint, host.instance.phase) == (last, Phase.ENDED)
    assert "Remove" in host.news(saved=saved(last), runner=None, epoch=0)


@pytest.mark.parametrize("wish", [events.Lending(False, saves=False), events.Lending(False, serving=False)])
def test_an_owner_may_have_jobs_killed(wish):
    assert Script().run().tell(wish) == "Remove"


def test_a_job_that_saves_itself_is_killed_but_what_it_has_handed_in_is_still_sent():
    assert Script(spec=EXITS).run().tell(RECLAIM) == "Remove"
    host = Script(spec=EXITS).run()
    host.step(events.SafePoint)
    host.captured(FIRST)
    assert host.tell(RECLAIM) == "Kill"
    assert host.instance.proposal.checkpoint == FIRST


def test_a_trial_has_nothing_to_save():
    assert Script().run("trial").tell(RECLAIM) == "Remove"


def test_a_job_that_ends_as_it_is_stopped_hands_in_its_end():
    host = halted()
    assert host.step(events.Stopped, SUCCESS) == "UploadEnd"
    assert host.tell(events.MemoryWanted()) == ""


@pytest.fixture
def machine(tmp_path, monkeypatch):
    """It has 16 GiB. `machine(available, swapped)` sets its counts."""
    monkeypatch.setattr(cgroups, "ROOT", tmp_path)
    monkeypatch.setattr(cgroups, "MEMBERSHIP", tmp_path / "cgroup")
    cgroups.MEMBERSHIP.write_text("0::/unit/agent\n")

    def show(available, swapped=7):
        (tmp_path / "meminfo").write_text(f"MemTotal: {16 << 20} kB\nMemAvailable: {available >> 10} kB\n")
        (tmp_path / "vmstat").write_text(f"pswpout {swapped}\n")

    return show


def test_memory_is_short_well_before_it_is_gone_and_at_the_first_swapping(machine, tmp_path):
    machine(5 * GIB)
    headroom = Headroom(tmp_path)
    assert headroom.spare() == 3 * GIB
    machine(2 * GIB)
    assert headroom.spare() == 0
    machine(5 * GIB, swapped=8)
    assert headroom.spare() == 0


def test_a_limit_on_a_cgroup_around_the_agent_counts(machine, tmp_path):
    machine(15 * GIB)
    (tmp_path / "unit").mkdir()
    files = {"max": "max", "high": 6 * GIB, "current": 5 * GIB, "stat": f"anon 1\ninactive_file {2 * GIB}"}
    for name, text in files.items():
        (tmp_path / f"unit/memory.{name}").write_text(f"{text}\n")
    assert Headroom(tmp_path).spare() == 2 * GIB


def test_only_the_owners_own_traffic_holds_saving_up(tmp_path, monkeypatch):
    monkeypatch.setattr(vacating, "TRAFFIC_SECONDS", 0)
    lane, devices = Lane(None), tmp_path / "dev"
    traffic = vacating._Traffic(lane, devices)

    def look(**sent):
        devices.write_text("\n\n" + "".join(f"{name}:{' 0' * 8} {size}\n" for name, size in sent.items()))
        return traffic.is_owners()

    assert not look(lo=0, eth0=GIB, br0=GIB)
    lane.book(GIB, time.monotonic())
    assert not look(lo=9 * GIB, eth0=2 * GIB, br0=2 * GIB)
    assert look(lo=9 * GIB, eth0=3 * GIB, br0=2 * GIB)


@pytest.mark.parametrize(
    ("speed", "holds"), [("1000\n", False), ("100\n", True), ("-1\n", True), (None, True)]
)
def test_a_video_call_holds_up_saving_only_on_a_thin_or_unknown_link(tmp_path, monkeypatch, speed, holds):
    monkeypatch.setattr(vacating, "DEVICES", tmp_path)
    if speed:
        (tmp_path / "eth0").mkdir()
        (tmp_path / "eth0/speed").write_text(speed)
    traffic = vacating._Traffic(Lane(None), tmp_path / "dev")
    for second in (1, 2):
        monkeypatch.setattr(vacating, "time", Mock(monotonic=lambda second=second: second))
        (tmp_path / "dev").write_text(f"\n\neth0:{' 0' * 8} {second * 2_000_000}\n")
        is_held = traffic.is_owners()
    assert is_held == holds


async def test_a_lane_that_is_held_passes_nothing():
    lane = Lane(None)
    lane.is_held = True
    piece = asyncio.ensure_future(lane.admit(1))
    assert not (await asyncio.wait([piece], timeout=0.15))[0]
    lane.is_held = False
    await piece


def test_the_agents_threads_give_way_and_get_their_priority_back():
    script = """
import os, subprocess, threading
from tidepool.host.lending.priority import Priority
(thread := threading.Thread(target=threading.Event().wait, daemon=True)).start()
priority = Priority()
for step in (int, priority.lower, priority.restore):
    step()
    disk = subprocess.check_output(["ionice", "-p", str(thread.native_id)], text=True)
    print(os.getpriority(os.PRIO_PROCESS, thread.native_id), disk.split()[0], os.nice(0))
"""
    before, low, after = subprocess.check_output([sys.executable, "-c", script], text=True).splitlines()
    own = os.nice(0)
    assert (low, after) == (f"{19 if os.geteuid() == 0 else own} idle {own}", before)


@pytest.mark.parametrize("case", ["reclaim, then stop", "stop, then reclaim", "stop, then end"])
def test_a_stop_that_meets_a_reclaim_or_the_jobs_end_loses_no_work(case):
    host, stop = Script(sees_signals=True).run(), events.Leaving(events.Going.REBOOT)
    host.wait(100)
    host.tell(RECLAIM if case.startswith("reclaim") else stop)
    if case.endswith("end"):
        assert "Remove" not in host.step(events.Stopped, SUCCESS)
    else:
        assert "Remove" not in host.tell(RECLAIM if case.endswith("reclaim") else stop)


@pytest.mark.parametrize("then", [RECLAIM, events.Stopped("7", "run-1", SUCCESS)])
def test_a_host_that_sees_no_signals_believes_nothing_in_the_first_second_of_a_stop(then):
    host = Script().run()
    host.wait(100)
    host.tell(events.Leaving(events.Going.REBOOT))
    assert host.tell(then) == "Remove"
    assert host.instance.ending.outcome.cause is Cause.LOST


def test_a_failure_that_may_be_retried_is_not_parked():
    host = Script(spec=JobSpec(("false",), retries=1), sees_signals=True).run()
    host.tell(events.Leaving(events.Going.REBOOT))
    assert host.step(events.Stopped, Outcome(Cause.EXITED, 1)) + host.wait(5) == ""
    assert host.instance.ending.outcome.exit_code == 1


def left_behind(role, is_saving, reclaim_at, stop_at, end_at):
    """The last capture of a job that takes 0.3 s for each step, on a host that reaches no server."""
    host, coming, last, is_running = Script(sees_signals=True).run(), [], None, True
    if role == "trial":
        placement = host.record.runner
        host.news(runner=ELSEWHERE, trial=placement, trials=(Trial(placement, None),))
    host.wait(100)
    began = host.now

    def follow():
        nonlocal last, is_running
        for each in host.work:
            assert not isinstance(each, effects.Remove)
            if isinstance(each, effects.SetDue | effects.Halt):
                coming.append((host.now + 0.3, events.SafePoint("7", "run-1")))
            elif isinstance(each, effects.Capture):
                last, is_running = each, is_running and not each.stays_stopped
                copy = events.Copy(Checkpoint(1, each.number, "root"), 1, 1)
                proposal = Proposal(copy.checkpoint, Output(), (), 1, 1, 0.0, 0.0, each.end)
                parked = [events.Parked("7", Parked(copy.checkpoint, 0.0), copy)] * each.parks
                coming.extend(
                    (host.now + 0.3, e) for e in (*parked, events.Captured("7", "run-1", proposal, copy))
                )

    coming += [(began, events.SafePoint("7", "run-1"))] * is_saving
    coming += [(began + reclaim_at, RECLAIM), (began + stop_at, events.Leaving(events.Going.REBOOT))]
    coming += [(began + end_at, events.Stopped("7", "run-1", SUCCESS))]
    while host.now < began + stop_at + 0.1 or not host.core.may_leave(host.now, is_heard=False):
        host.now += 0.1
        due = [event for at, event in coming if at <= host.now]
        coming[:] = [(at, event) for at, event in coming if at > host.now]
        for event in (*due, events.Wake()):
            if isinstance(event, events.SafePoint) and host.instance.stays_stopped:
                is_running = False
            if isinstance(event, events.Leaving) and host.instance.ending:
                return None  # the controller has the host stay for that capture
            if is_running or not isinstance(event, events.Stopped):
                host.tell(event)
                follow()
    assert host.now < began + stop_at + 5
    return last, host.instance.phase is Phase.FINISHING


@pytest.mark.parametrize("role", ["runner", "trial"])
@pytest.mark.parametrize("is_saving", [False, True])
def test_a_jobs_last_state_is_parked_in_whatever_order_a_reclaim_a_stop_and_its_end_come(role, is_saving):
    moments = [0.05, 0.25, 0.45, 0.95, 1.25, 1.45, 1.75, 2.5]
    for reclaim_at, stop_at, end_at in product([*moments, inf], moments, [*moments, inf]):
        if left := left_behind(role, is_saving, reclaim_at, stop_at, end_at):
            last, has_ended = left
            assert last.parks and (last.end if has_ended else last.stays_stopped), (
                reclaim_at,
                stop_at,
                end_at,
            )
        else:
            assert stop_at > reclaim_at + 0.6
