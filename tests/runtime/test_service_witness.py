"""The host's service is not root. It is lent what loads the kernel's witness, and gives that up at once."""

import os
import re
import subprocess
import sys
import tempfile

import pytest

from tidepool.drivers.sandbox.guards import signal_watch
from tidepool.model.views import Role
from tidepool.node import service

USER = 23456
KERNEL = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or KERNEL < (5, 19) or not signal_watch.is_available(),
    reason="needs root, BPF and Linux 5.19",
)

# It starts as `tidepool host run` does, and runs one job in place of the node.
AGENT = """
import asyncio, os, subprocess, sys
from pathlib import Path
from tidepool import __main__, process_tree
from tidepool.node import folder, running

async def run_job():
    from tidepool.drivers.interface import Launch
    from tidepool.drivers.exit.runtime import ProcessRuntime
    from tidepool.model.spec import JobSpec
    (work := Path("work").absolute()).mkdir()
    spec = JobSpec(("bash", "-c", script), checkpoint="exit")
    paths = (work.parent / name for name in ("scratch", "out", "err"))
    sandbox = await ProcessRuntime().start(Launch("7", 0, 1, 0, spec, spec.needs, work, *paths))
    ending = asyncio.create_task(sandbox.next_event())
    while not ending.done() and not (work / "ready").exists():
        await asyncio.sleep(0.01)
    if not ending.done() and number:
        subprocess.run(["sh", "-c", f"kill -{number} {sandbox._run.pids()[-1]}"], check=True)
    outcome = await ending
    await sandbox.kill()
    held = process_tree.read_fields("/proc/self/status")
    rights = sum(int(held[f"Cap{each}"], 16) for each in ("Prm", "Inh", "Amb"))
    print(outcome.cause, outcome.exit_code, rights)

_, script, number = sys.argv
folder.Folder.load, running.run_node = lambda *_: None, lambda *_: asyncio.run(run_job())
sys.argv[1:] = ["host", "run", "."]
__main__.main()
"""


def as_the_service(script, number=""):
    lent = re.findall(
        r"CAP_(\w+)", "".join(re.findall("\nAmbientCapabilities=.*", service.unit_text(Role.HOST)))
    )
    rights = ",".join(f"+{name.lower()}" for name in lent) or "-all"
    user = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]
    user += [f"--inh-caps={rights}", f"--ambient-caps={rights}", sys.executable, "-c"]
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        os.chown(folder, USER, USER)
        if subprocess.run([*user, "import tidepool.linux"], cwd=folder, capture_output=True).returncode:
            pytest.skip("another user cannot run this installation")
        done = subprocess.run([*user, AGENT, script, number], cwd=folder, capture_output=True, text=True)
    assert not done.returncode, done.stderr
    return done.stdout.split()


@pytest.mark.parametrize("number", [9, 15])
def test_a_signal_for_a_worker_is_seen_by_an_agent_that_has_no_rights_left(number):
    worker = "import os, signal, time; signal.signal(15, lambda *_: os._exit(0)); "
    worker += "open('ready', 'w'); time.sleep(99)"
    assert as_the_service(f'python3 -c "{worker}"; true', str(number)) == ["killed", str(128 + number), "0"]


def test_the_jobs_own_signals_and_brief_commands_are_its_own():
    script = "sleep 99 & kill -9 $!; for turn in $(seq 1000); do /bin/true & echo $turn >>log; done; wait"
    assert as_the_service(script) == ["exited", "0", "0"]
