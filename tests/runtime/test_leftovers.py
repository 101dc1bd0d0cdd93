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
        ("python3 -c \"import subprocess; subprocess.Popen(['sleep', '500'], stdin=-1, stdout=-1)\"", 0),
        ("sleep 500 & exit 3", 3),
        ("echo line > >(exec sleep 500)", 1),
        ("echo line > >(read line; exec sleep 500 >packed)", 1),
        ("echo line > >(read line; exec sleep 500)", 0),
        ("mkfifo f; sleep 500 3<f & echo line >f; rm f", 1),
        ("mkfifo /tmp/f; (read line <&3; exec sleep 500 >packed) 3</tmp/f & echo line >/tmp/f", 1),
        ("mkfifo tokens; exec 3<>tokens; echo >&3; sleep 500 >log &", 0),
    ],
)


@pytest.fixture(autouse=True)
def no_longer_for_filters(monkeypatch):
    monkeypatch.setattr(leftovers, "FILTER_SECONDS", 0.0)


@pytest.mark.parametrize("filter", ["exec 3>open; sleep 1; cat", 'read n; sleep 1; echo "$n"'])
async def test_a_filter_gets_longer_than_a_helper(start, monkeypatch, filter):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 0.1)
    monkeypatch.setattr(leftovers, "FILTER_SECONDS", 400.0)
    script = f"sleep 500 & echo 5050 > >(: >up; {filter}); until [ -e up ]; do sleep 0.01; done"
    job = await start(["bash", "-c", script])
    assert ((await job.finish()).is_success, job.stdout) == (True, "5050\n")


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


async def test_a_job_does_not_succeed_without_a_slow_filter_that_has_read_everything(start, monkeypatch):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 3.0)
    monkeypatch.setattr(leftovers, "IDLE_SHARE", 0.0)  # a busy machine leaves a job little
    script = "echo 5050 > >(read n; touch read; while :; do :; done); until [ -e read ]; do sleep 0.01; done"
    assert not (await (await start(["bash", "-c", script])).finish()).is_success


@pytest.mark.parametrize(
    "script",
    [
        "echo 1 > >(read n; {work})",
        "mkfifo f; (read n <f; exec >report; {work}) & echo 1 >f",
    ],
    ids=["drained", "closed"],
)
async def test_nor_without_one_that_gets_too_little_cpu_to_look_busy(start, monkeypatch, script):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 0.5)
    monkeypatch.setattr(leftovers, "IDLE_SHARE", 100.0)
    script = script.format(work=": >read; while :; do :; done") + "; until [ -e read ]; do sleep 0.1; done"
    assert not (await (await start(["bash", "-c", script])).finish()).is_success


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2553: it looks like a filter")
@pytest.mark.parametrize("script", ['seq 100 | python3 -c "$0"', 'echo "$0" | python3 - >log'])
async def test_a_helper_that_only_inherited_a_pipe_does_not_fail_the_job(start, monkeypatch, script):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 0.1)
    job = await start(["sh", "-c", script, "import subprocess; subprocess.Popen(['sleep', '500'])"])
    assert (await job.finish()).is_success
