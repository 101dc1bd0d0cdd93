import asyncio
import gc
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
import uvloop

from tidepool.local.bring_up import bring_up
from tidepool.local.plan import Plan, new_plan, regular_fleet
from tidepool.local.pool import LocalPool
from tidepool.model.errors import UNEXPECTED
from tidepool.net import pacer

os.environ["TIDEPOOL_NO_KVM"] = "1"  # every host that a test starts inherits it
os.environ["TIDEPOOL_UNSAFE_HOSTS"] = "1"  # so that the suite can run as an ordinary user


def pytest_asyncio_loop_factories(config, item):
    """The loop that nodes run on. Python 3.11.2's own cannot abort a TLS connection that has closed."""
    return {"uvloop": uvloop.new_event_loop}


def pytest_collection_modifyitems(items):
    """The slowest go first, or the other workers would end up waiting for them."""
    items.sort(key=lambda item: (item.path.name != "test_vm_pool.py", item.path.parent.name != "vm"))


def pytest_collection_finish():
    gc.freeze()  # or each full collection would stop some test for 0.2 s


@pytest.fixture
def memory_path():
    """For tests that a busy disk could fail. It holds a job, or a file that is rewritten, for seconds."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield Path(folder)


@pytest.fixture
def start_pool(tmp_path):
    """`start_pool(campuses=1, labs=3, hosts_per_lab=1, brokers=1)` gives a ready `LocalPool`.

    Use it with `Client(pool.client_file)`. Its nodes are killed after the test.
    """
    pools = []

    def start(campuses=1, labs=3, hosts_per_lab=1, brokers=1, fleet=None):
        fresh = new_plan(fleet or regular_fleet(campuses, labs, hosts_per_lab))
        plan = Plan(fresh.fleet, fresh.network, fresh.port, brokers)
        pools.append(bring_up(tmp_path / f"pool{len(pools)}", plan))
        return pools[-1]

    yield start
    for pool in pools:
        pool = LocalPool.open(pool.path)  # it may have grown
        pool.kill(*(node.name for node in pool.nodes))
    logs = (file for pool in pools for file in pool.path.glob("nodes/*/node.log"))
    assert not [file for file in logs if UNEXPECTED in file.read_text(errors="replace")]


@pytest.fixture
def pool(start_pool):
    """One campus with three labs of one host each: the least that can save a checkpoint."""
    return start_pool()


@pytest.fixture
def pacers_clock(monkeypatch):
    """Every pacer's time passes only as it sleeps, which takes a little longer than it asks."""

    class Clock:
        now = 0.0

        def monotonic(self):
            return self.now

        async def sleep(self, seconds):
            self.now += seconds + 0.001
            await asyncio.sleep(0)

    clock = Clock()
    monkeypatch.setattr(pacer, "time", clock)
    monkeypatch.setattr(pacer, "asyncio", clock)
    return clock


@pytest.fixture
def tidepool():
    """Runs the command as a user would. It must succeed unless `check=False`."""

    def run(*arguments, config=None, check=True, **options):
        environment = os.environ | {"TIDEPOOL_CONFIG": str(config or "/nonexistent")}
        command = [sys.executable, "-m", "tidepool.cli", *map(str, arguments)]
        done = subprocess.run(command, **{"env": environment, "capture_output": True, "text": True} | options)
        assert not check or done.returncode == 0, f"{done.stdout}\n{done.stderr}"
        return done

    return run


@pytest.fixture
def mount():
    """`mount(folder, *arguments)` mounts a file system for the length of the test."""
    if os.geteuid() != 0:
        pytest.skip("mounting needs root")
    folders = []

    def mount(folder, *arguments):
        folder.mkdir(parents=True, exist_ok=True)
        if subprocess.run(["mount", *arguments, folder]).returncode:
            pytest.skip("this machine cannot mount that")
        folders.append(folder)
        return folder

    yield mount
    for folder in reversed(folders):
        subprocess.run(["umount", "--lazy", folder], check=True)
