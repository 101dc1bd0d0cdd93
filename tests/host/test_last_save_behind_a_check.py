"""A time limit or a stop that comes while an earlier capture's software or data is still being checked."""

import select
import socket

import pytest
from msgspec.structs import replace

from tests.host.test_snapshot_core import FIRST, SPEC, Script
from tidepool.host.core import events
from tidepool.host.instance import last_saves
from tidepool.model.spec import Bundle


def test_the_last_save_is_taken_though_an_earlier_capture_outlasts_the_limit():
    host = Script(spec=replace(SPEC, software=Bundle("ab" * 32, 2**30)), time_limit=100.0).run()
    host.wait(40)
    host.step(events.SafePoint)
    host.wait(63)
    host.captured(FIRST)
    assert (host.step(events.SafePoint) + host.wait(5)).startswith("Capture")
    assert host.instance.phase.name == "FINISHING"


@pytest.fixture
def systemd(tmp_path, monkeypatch):
    """Sets the machine's state, and returns the socket on which the agent asks for time."""

    def be(state):
        (tmp_path / "systemctl").write_text(f"#!/bin/sh\necho {state}\n")
        (tmp_path / "systemctl").chmod(0o755)
        return line

    monkeypatch.setattr(last_saves, "SYSTEMD", tmp_path)
    monkeypatch.setattr(last_saves, "ASK_SECONDS", 100)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("NOTIFY_SOCKET", "notify")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as line:
        line.bind("notify")
        yield be


@pytest.mark.parametrize(
    ("state", "check", "wait"),
    [("running", 0, 20), ("degraded", 60, 80), ("running", 10**6, 620), ("stopping", 60, 20)],
)
async def test_a_stop_waits_for_checks_unless_the_machine_shuts_down(systemd, state, check, wait):
    line, looks = systemd(state), []

    def now():
        looks.append(10 * len(looks))
        return looks[-1]

    await last_saves.wait_for_last_saves(lambda: True, lambda: looks[-1] < check, now)
    assert looks[-1] == wait
    if wait > 20:
        assert line.recv(99) == b"EXTEND_TIMEOUT_USEC=30000000"
    else:
        assert not select.select([line], [], [], 0)[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="6802: the owner's shutdown comes first")
async def test_a_shutdown_outlasts_a_long_check(systemd):
    systemd("stopping")
    looks = [0]
    await last_saves.wait_for_last_saves(
        lambda: True, lambda: looks[-1] < 60, lambda: looks.append(looks[-1] + 10) or looks[-1]
    )
    assert looks[-1] > 60
