"""Pipelines in a guest end as they do in a sandbox. Each case boots one, as in test_vm_endings.py."""

import lzma
import os
import time
from dataclasses import replace

from tests.vm.test_vm_endings import RUNTIME, finish, prepare, pytestmark  # noqa: F401
from tidepool.drivers.interface import Awaited
from tidepool.drivers.sandbox import own_files
from tidepool.model.job import Cause, Outcome

# ruff: noqa: F811

STEP = "sh -c 'echo line; [ -e again ] || { touch again; exit 85; }'"


async def test_a_filter_finishes_after_the_command(prepare):
    launch = await prepare(("bash", "-c", "exec > >(sleep 5; sort); echo result"))
    assert await finish(launch) == Outcome(Cause.EXITED, 0)
    assert launch.stdout.read_text() == "result\n"


async def test_filters_finish_before_each_new_start_and_leftovers_are_killed(prepare):
    launch = await prepare(
        ("bash", "-c", f"exec > >(sort | xz >>sorted.xz); {STEP} || exit; setsid sleep 1000 >&- 2>&- &")
    )
    outcome = await finish(launch)
    assert outcome.is_success and outcome.detail.startswith("killed sleep")
    async with RUNTIME.job_files(launch) as files:
        assert lzma.decompress((files / "sorted.xz").read_bytes()) == b"line\nline\n"


async def test_a_daemon_with_an_alarm_is_waited_for_and_one_without_is_not(prepare):
    waiter = (
        "import os, signal; os.fork() or (signal.alarm(40), signal.pause()); os.wait(); open('rang', 'w')"
    )
    launch = await prepare(("sh", "-c", f'setsid python3 -c "{waiter}; signal.pause()" >/dev/null 2>&1 &'))
    assert (await finish(launch)).is_success
    async with RUNTIME.job_files(launch) as files:
        assert (files / "rang").exists()


async def test_a_log_that_is_appended_to_goes_on_after_exit_85(prepare):
    launch = await prepare(("bash", "-c", f"set -o pipefail; {STEP} | tee -a log; exit"))
    assert await finish(launch) == Outcome(Cause.EXITED, 0)
    async with RUNTIME.job_files(launch) as files:
        assert (files / "log").read_text() == "line\nline\n"
        assert sorted(os.listdir(files)) == ["again", "log"]


async def test_the_host_hears_of_the_commands_end_while_a_leftover_is_waited_for(prepare):
    heard, awaited = [], []
    launch = await prepare(("sh", "-c", "sleep 25 &"))
    launch = replace(launch, on_last_work=lambda: heard.append(time.monotonic()), on_waiting=awaited.append)
    assert (await finish(launch)).is_success
    assert Awaited("sleep", is_stuck=True) in awaited
    assert time.monotonic() - heard[-1] > 5


async def test_a_leftover_is_named_after_a_success_by_another_code(prepare):
    outcome = await finish(
        await prepare("sleep 1000 & sleep 1; exit 3", success_codes=(0, 3), leftovers="kill")
    )
    assert outcome.is_success and outcome.own_code == 3 and outcome.detail.startswith("killed sleep")


async def test_a_leftover_that_has_to_be_killed_fails_the_job(prepare, monkeypatch):
    read = own_files.read
    monkeypatch.setattr(own_files, "read", lambda *name: read(*name).replace(b"= 3600.0", b"= 3.0"))
    launch = await prepare("echo 1 >result; sleep 1000 &")
    outcome = await finish(launch)
    assert (outcome.is_of_leftovers, outcome.shown_code, outcome.detail[:12]) == (True, 0, "killed sleep")
    async with RUNTIME.job_files(launch) as files:
        assert (files / "result").read_text() == "1\n"
