"""What outlives a job's command has one grace period, and is then killed and named."""

import pytest

from tidepool.host.runtime import leftovers
from tidepool.model.job import Cause, Outcome

REPORT = """
import sys, time
total = sum(map(int, open("/tmp/f"))); open("/tmp/closed", "w"); time.sleep(1); print(total)
"""
BUSY = "python3 -c \"import subprocess; subprocess.Popen('exec yes >/dev/null', shell=True, stdin=-1)\""
KILLED = pytest.mark.parametrize(
    ("script", "code"),
    [
        ("sleep 500 &", 0),
        ("sleep 500 >log &", 0),
        ("yes >/dev/null &", 0),
        (BUSY, 0),
        ("sleep 500 & exit 3", 3),
        ("echo line > >(exec sleep 500)", 1),
        ("echo line > >(read line; exec sleep 500 >packed)", 1),
    ],
)


@pytest.mark.parametrize(
    "script",
    [
        'mkfifo /tmp/f; python3 -c "$0" & seq 100 >/tmp/f; until [ -e /tmp/closed ]; do sleep 0.01; done',
        "exec > >(sleep 1; cat); echo 5050",
        'exec > >(read n; sleep 1; echo "$n"); echo 5050',
    ],
)
async def test_a_filter_may_finish(start, script):
    job = await start(["bash", "-c", script, REPORT])
    assert (await job.finish(), job.stdout) == (Outcome(Cause.EXITED, 0), "5050\n")


@KILLED
async def test_it_is_then_killed_and_named_and_fails_the_job_only_if_it_had_its_output(
    start, monkeypatch, script, code
):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 2.0)
    outcome = await (await start(["bash", "-c", script])).finish()
    assert (outcome.cause, outcome.exit_code) == (Cause.EXITED, code)
    assert outcome.detail.startswith(("killed sleep", "killed yes"))


@pytest.mark.parametrize(("code", "is_success"), [(10, True), (0, False)])
async def test_success_codes_hold_for_a_job_with_leftovers(start, monkeypatch, code, is_success):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 0.1)
    outcome = await (await start(f"sleep 500 & exit {code}", success_codes=(10,))).finish()
    assert (outcome.judged_by((10,)).is_success, outcome.shown_code) == (is_success, code)
