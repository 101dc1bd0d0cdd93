"""At a job's end its filters finish, and its helpers do not keep it waiting."""

import pytest

from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)
REPORT = """
import os, sys, time
with open({}) as source: total = sum(map(int, source))
os.mkdir("/tmp/closed"); time.sleep(1.5); open("report", "w").write(str(total))
"""
MONITOR = "subprocess.Popen('while :; do date >>/tmp/alive; sleep 0.1; done', shell=True{})"


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr("tidepool.host.runtime.safe_points.lingering.IDLE_SECONDS", 1.0)
    monkeypatch.setattr("tidepool.host.runtime.safe_points.lingering.TICKING_SHARE", 0.3)
    monkeypatch.setattr("tidepool.host.runtime.safe_points.lingering.LONGEST_SECONDS", 20.0)


@pytest.mark.parametrize(
    ("source", "argument", "seconds"),
    [("sys.argv[1]", "/tmp/f", 0), ("0", "</tmp/f", 0), ("'/tmp/f'", "", 2)],
)
async def test_a_filter_that_has_closed_its_input_may_finish(start, source, argument, seconds):
    script = (
        f'mkfifo /tmp/f; python3 -c "$0" {argument} & (seq 100; sleep {seconds}) >/tmp/f; '
        "until [ -e /tmp/closed ]; do sleep 0.01; done"
    )
    job = await start(["sh", "-c", script, REPORT.format(source)])
    assert await job.finish() == SUCCESS
    assert (job.work / "report").exists() and (job.work / "report").read_text() == "5050"


@pytest.mark.parametrize(("option", "then"), [("", "sys.stdin.read()"), ("", "pass"), (", stdin=-1", "pass")])
async def test_a_helper_that_never_reads_its_stdin_does_not_fail_the_job(start, impatient, option, then):
    program = f"import subprocess, sys; {MONITOR.format(option)}; {then}"
    assert await (await start(["sh", "-c", 'seq 100 | python3 -c "$0"', program])).finish() == SUCCESS


@pytest.mark.parametrize("wait", ["socket.create_server(('127.0.0.1', 0)).accept()", "time.sleep(600)"])
async def test_nor_does_one_that_is_wholly_still_beside_unread_input(start, impatient, monkeypatch, wait):
    monkeypatch.setattr("tidepool.host.runtime.safe_points.lingering.LONGEST_SECONDS", 4.0)
    helper = f"import os, socket, time\nif os.fork(): time.sleep(1)\nelse: {wait}"
    assert await (await start(["sh", "-c", 'seq 100 | python3 -c "$0"', helper])).finish() == SUCCESS


async def test_a_filter_that_sleeps_before_it_reads_is_no_such_helper(start, impatient):
    job = await start(["bash", "-c", "exec > >(sleep 3; cat); seq 25"])
    assert (await job.finish(), len(job.stdout.split())) == (SUCCESS, 25)


async def test_nor_is_one_that_waits_for_its_alarm(start, impatient):
    late = "import signal as s; s.signal(s.SIGALRM, lambda *_: 0); s.alarm(3); s.pause(); print(input())"
    job = await start(["bash", "-c", 'exec > >(python3 -c "$0"); echo line', late])
    assert (await job.finish(), job.stdout) == (SUCCESS, "line\n")


async def test_a_slow_filter_that_takes_little_cpu_is_no_such_helper(start, impatient):
    job = await start(["bash", "-c", 'exec > >(while read n; do sleep 0.1; echo "$n"; done); seq 25'])
    assert (await job.finish(), len(job.stdout.split())) == (SUCCESS, 25)


@pytest.mark.parametrize(
    "helper",
    [
        "(while :; do :; done) <&-",
        "python3 -c \"import os, time; r, w = os.pipe(); os.write(w, b'x'); os.close(w); "
        'time.sleep(2); os.close(r)\nwhile 1: 0"',
    ],
)
async def test_nor_does_a_busy_one_that_the_job_has_never_fed(start, monkeypatch, helper):
    monkeypatch.setattr("tidepool.host.runtime.safe_points.lingering.LONGEST_SECONDS", 8.0)
    assert await (await start(f"{helper} & sleep 3")).finish() == SUCCESS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 216: a busy helper passes for a filter")
async def test_nor_does_a_helper_that_computes(start, monkeypatch):
    monkeypatch.setattr("tidepool.host.runtime.safe_points.lingering.LONGEST_SECONDS", 1.5)
    program = "import subprocess; subprocess.Popen('while :; do :; done', shell=True, stdin=-1)"
    assert await (await start(["python3", "-c", program])).finish() == SUCCESS
