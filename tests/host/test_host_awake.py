"""When the agent holds logind's lock on sleep. `python -m drills.desktop sleep` tries it against GNOME."""

import asyncio
import os
from types import SimpleNamespace

import pytest

from tidepool.host.lending import awake

INHIBIT = """#!/bin/sh
cd "$(dirname "$0")"
[ -e refuse ] && { echo "Failed to inhibit: Access denied" >&2; exit 1; }
echo "$1 $2" >held
shift 4
"$@"
mv held released
"""


@pytest.fixture
async def host(tmp_path, monkeypatch):
    (tmp_path / "systemd-inhibit").write_text(INHIBIT)
    (tmp_path / "systemd-inhibit").chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    monkeypatch.delenv("XDG_CURRENT_DESKTOP", raising=False)
    monkeypatch.setattr(awake, "SYSTEMD", tmp_path)
    monkeypatch.setattr(awake, "LOOK_SECONDS", 0.01)
    monkeypatch.setattr(awake, "RETRY_SECONDS", 0.01)
    host = SimpleNamespace(lent=True, busy=False, lock=tmp_path / "held")
    host.awake = awake.Awake(lambda: host.lent, lambda: host.busy)
    host.task = asyncio.create_task(host.awake.keep())
    await until((tmp_path / "released").exists)
    yield host
    host.task.cancel()
    await asyncio.wait([host.task])


async def until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.01)


@pytest.mark.parametrize("end", ["reclaimed", "no work", "stopped"])
async def test_sleep_alone_is_blocked_and_only_while_a_lent_host_has_work(host, monkeypatch, end):
    monkeypatch.setattr(awake, "LINGER_SECONDS", 0 if end == "no work" else 1000)
    await asyncio.sleep(0.1)
    assert not host.lock.exists()
    host.busy = True
    await until(lambda: host.lock.exists() and host.lock.read_text() == "--what=sleep --mode=block\n")
    host.lent, host.busy = end != "reclaimed", end != "no work"
    if end == "stopped":
        host.task.cancel()
    await until(lambda: not host.lock.exists())
    await asyncio.sleep(0.1)
    assert not host.lock.exists()


async def test_a_refusal_is_reported_and_tried_again(host, tmp_path):
    (tmp_path / "refuse").touch()
    host.busy = True
    await until(lambda: "Access denied" in host.awake.problem)
    (tmp_path / "refuse").unlink()
    await until(lambda: host.lock.exists() and not host.awake.problem)
