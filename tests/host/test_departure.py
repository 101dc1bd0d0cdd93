"""How long a stopping agent stays, and what it makes of systemd's queue."""

import socket
from itertools import count
from math import inf
from unittest.mock import AsyncMock, Mock

import pytest

from tests.host.test_snapshot_core import FIRST, SPEC, Script
from tidepool.host import going
from tidepool.host.agent import Agent
from tidepool.host.core import events
from tidepool.host.core.departure import Departure
from tidepool.host.core.events import Going
from tidepool.model.host_messages import Parked, Stay


def leaving(why):
    host = Script(spec=SPEC).run()
    host.wait(30)
    host.tell(events.Leaving(why))
    assert host.wait(1) == "SetDue"
    return host


def parked(why):
    host = leaving(why)
    host.step(events.SafePoint)
    host.tell(events.Parked("7", Parked(FIRST, 31.0), events.Copy(FIRST, 1, 1)))
    host.captured(FIRST)
    return host


def stays(host, is_heard=True):
    return next(n for n in range(1000) if host.core.may_leave(host.now + n, is_heard=is_heard))


@pytest.mark.parametrize("why", Going)
def test_a_slow_capture_or_check_is_awaited_for_ten_minutes_and_a_job_that_offers_none_for_20_s(why):
    host = leaving(why)
    assert stays(host, is_heard=False) == 19
    assert host.step(events.SafePoint) == "Capture"
    assert stays(host, is_heard=False) == 599


def test_a_host_that_will_be_back_goes_once_its_jobs_are_parked_unless_it_is_asked_to_stay():
    assert stays(parked(Going.REBOOT)) == 5  # for the next controller, if this one is paused
    host = parked(Going.REBOOT)
    host.tell(Stay("7", 0.0))
    assert (host.vitals.reboots, stays(host)) == (True, 0)
    host.tell(Stay("7", 10.0))
    assert stays(host) == 10
    host.tell(Stay("7", 1e9))
    assert stays(host) == 599


@pytest.mark.parametrize("is_reclaimed", [False, True])
def test_an_erased_hosts_job_works_on_while_it_is_told_to_unless_the_owner_comes(is_reclaimed):
    host = Script(spec=SPEC).run()
    host.tell(events.Leaving(Going.REBOOT))
    host.tell(Stay("7", 1e9, is_erased=True, works_on=True))
    assert (host.wait(300), stays(host)) == ("", 900)
    if is_reclaimed:
        assert host.tell(events.Lending(False)) == "Halt"
    else:
        assert host.tell(Stay("7", 10.0, is_erased=True)) == "SetDue"
        assert host.step(events.SafePoint) == "Capture" and not host.work[0].parks


@pytest.mark.parametrize("why", Going)
@pytest.mark.parametrize(("savable", "wait"), [(inf, 600), (43, 63), (10, 30)])
def test_it_waits_while_one_more_of_many_jobs_is_saved_every_second(why, savable, wait):
    departure, waiting = Departure(why, 0, 0.0), leaving(why).core._shares.values()
    for now in count():
        departure.step(str(min(now, savable)), events.Parked, now)
        if departure.is_over(waiting, now, is_heard=True):
            break
    assert now == wait


async def test_it_asks_systemd_for_time_while_it_stays(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("NOTIFY_SOCKET", "notify")
    agent = Mock(_over=False, _now=count().__next__, _workers={}, _tasks=(), link=AsyncMock())
    agent._inputs = AsyncMock()
    agent._core.may_leave.side_effect = [False, False, True]
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as line:
        line.bind("notify")
        await Agent.stop(agent)
        assert [line.recv(99), line.recv(99)] == [b"EXTEND_TIMEOUT_USEC=30000000"] * 2


def test_any_other_waits_for_a_save_if_a_controller_hears_it():
    host = parked(Going.STOP)
    assert (host.vitals.back_in, stays(host), stays(host, is_heard=False)) == (0, 20, 0)


@pytest.mark.parametrize(
    ("queued", "why"),
    [
        ("7 reboot.target start waiting\n9 tidepool-host.service stop running", Going.REBOOT),
        ("7 poweroff.target start waiting\n9 tidepool-host.service stop running", Going.STOP),
        ("9 tidepool-host.service restart running", Going.RESTART),
        ("8 cups.service restart running\n9 tidepool-host.service stop running", Going.STOP),
        ("", Going.STOP),
    ],
)
def test_systemds_queue_says_why_the_agent_stops(tmp_path, monkeypatch, queued, why):
    (tmp_path / "jobs").write_text(queued)
    monkeypatch.setattr(going, "SYSTEMDS_JOBS", tmp_path / "jobs")
    assert going.why_stopping(tmp_path) is why
