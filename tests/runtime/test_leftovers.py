"""What outlives a job's command goes on while it works, and is killed and named once it has idled."""

import subprocess
import time

import pytest

from tidepool.drivers.sandbox import leftovers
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
        ("yes >/dev/null & exit 3", 3),
        (f"{BUSY}; exit 3", 3),
        ("python3 -c \"import subprocess; subprocess.Popen(['sleep', '500'], stdin=-1, stdout=-1)\"", 0),
        ("sleep 500 & exit 3", 3),
        ("echo line > >(exec sleep 500)", 0),
        ("echo line > >(read line; exec sleep 500 >packed)", 0),
        ("echo line > >(read line; exec sleep 500)", 0),
        ("mkfifo f; sleep 500 3<f & echo line >f; rm f", 0),
        ("mkfifo /tmp/f; (read line <&3; exec sleep 500 >packed) 3</tmp/f & echo line >/tmp/f", 0),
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
async def test_it_is_then_killed_and_named(start, monkeypatch, script, code):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 2.0)
    outcome = await (await start(["bash", "-c", script])).finish()
    assert (outcome.cause, outcome.exit_code) == (Cause.EXITED, code)
    assert outcome.detail.startswith(("killed sleep", "killed yes"))


@pytest.mark.parametrize(("code", "is_success"), [(10, True), (0, False)])
async def test_success_codes_hold_for_a_job_with_leftovers(start, monkeypatch, code, is_success):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 0.1)
    outcome = await (await start(f"sleep 500 & exit {code}", success_codes=(10,))).finish()
    assert (outcome.judged_by((10,)).is_success, outcome.shown_code) == (is_success, code)


SPIN = "import time\nend = time.monotonic() + {}\nwhile time.monotonic() < end: pass\n"
WORKERS = {
    "computes": SPIN.format(4) + "print(42)",
    "writes": "import time\nfor _ in range(20): open('log', 'a').write('x'); time.sleep(0.2)\nprint(42)",
    "makes folders": "import os, time\nfor at in range(20): os.mkdir(str(at)); time.sleep(0.2)\nprint(42)",
    "reads": "import time\nfor _ in range(20): open('/etc/passwd').read(); time.sleep(0.2)\nprint(42)",
    "maps": "import mmap, time\nf = open('grid', 'w+'); f.truncate(20); grid = mmap.mmap(f.fileno(), 20)\n"
    "for at in range(20): grid[at] = 1; time.sleep(0.2)\nprint(42)",
    "starts programs": "import subprocess\n"
    f"for _ in range(20): subprocess.run(['python3', '-c', {SPIN.format(0.2)!r}])\n"
    "print(42)",
}


@pytest.mark.parametrize("work", WORKERS)
async def test_one_that_works_is_part_of_the_job(start, monkeypatch, work):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 1.5)
    job = await start(["sh", "-c", 'python3 -c "$0" &', WORKERS[work]])
    assert (await job.finish(), job.stdout) == (Outcome(Cause.EXITED, 0), "42\n")


async def test_so_is_one_that_gets_too_little_cpu_to_look_busy(start, monkeypatch):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 1.5)
    monkeypatch.setattr(leftovers, "IDLE_SHARE", 100.0)
    monkeypatch.setattr(leftovers, "OWN_IDLE_SHARE", 100.0)
    job = await start(["bash", "-c", 'echo 1 > >(read n; python3 -c "$0")', WORKERS["computes"]])
    assert (await job.finish(), job.stdout) == (Outcome(Cause.EXITED, 0), "42\n")


async def test_one_that_writes_for_too_long_is_ended_and_fails_the_job(start, monkeypatch):
    monkeypatch.setattr(leftovers, "TRICKLE_SECONDS", 1.0)
    outcome = await (await start("for n in $(seq 999); do echo >>log; sleep 0.3; done &")).finish()
    assert not outcome.is_success and "still at work" in outcome.detail


async def test_one_that_is_killed_after_exit_85_is_named_at_the_end(start, monkeypatch):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 1.0)
    outcome = await (await start("[ -e again ] && exit; sleep 500 & touch again; exit 85")).finish()
    assert outcome.is_success and outcome.detail.startswith("killed sleep")


@pytest.mark.parametrize("script", ['seq 100 | python3 -c "$0"', 'echo "$0" | python3 - >log'])
async def test_a_helper_that_only_inherited_a_pipe_does_not_fail_the_job(start, monkeypatch, script):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 0.1)
    job = await start(["sh", "-c", script, "import subprocess; subprocess.Popen(['sleep', '500'])"])
    assert (await job.finish()).is_success


async def test_one_that_the_host_keeps_from_printing_is_not_idle(start, monkeypatch):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 1.0)
    until = time.monotonic() + 4
    job = await start("seq 100000 &", may_print=lambda: time.monotonic() > until)
    assert (await job.finish(), len(job.stdout.split())) == (Outcome(Cause.EXITED, 0), 100000)


UNDUMPABLE = "import ctypes, time\nctypes.CDLL(None).prctl(4, 0)\nwhile True: time.sleep(0.3)"


@pytest.mark.parametrize(
    "script",
    [
        'while [ "$(date)" ]; do sleep 0.7; done &',
        "until [ -e task ]; do : >lock; sleep 0.7; done &",
        'python3 -c "$0" &',
    ],
)
async def test_one_that_only_polls_is_idle(start, monkeypatch, script):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 4.0)
    monkeypatch.setattr(leftovers, "TRICKLE_SECONDS", 8.0)
    outcome = await (await start(["sh", "-c", script, UNDUMPABLE])).finish()
    assert outcome.is_success and "idle" in outcome.detail


@pytest.mark.parametrize(
    "loop", ["while read n; do sleep 0.4; done <in", "for n in $(cat in); do echo >&2; sleep 0.4; done"]
)
async def test_a_slow_script_that_reads_a_file_or_prints_is_not(start, monkeypatch, loop):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 2.5)
    job = await start(f"seq 15 >in; ({loop}; echo 42) &")
    assert (await job.finish(), job.stdout) == (Outcome(Cause.EXITED, 0), "42\n")


@pytest.mark.parametrize(
    "script", ["echo line > >(sleep 500; cat)", "mkfifo f; (sleep 500; cat <&3) 3<f & echo line >f; rm f"]
)
async def test_a_resting_filter_with_unread_input_fails_the_job(start, monkeypatch, script):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 2.0)
    outcome = await (await start(["bash", "-c", script])).finish()
    assert not outcome.is_success and "unread input" in outcome.detail


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="2550, 2553: the two look alike")
@pytest.mark.parametrize(
    ("script", "is_sound"),
    [("echo line > >(read it; sleep 500; echo $it)", False), ("echo unwanted > >(sleep 500; :)", True)],
)
async def test_a_resting_filter_is_told_from_an_idle_helper(start, monkeypatch, script, is_sound):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 2.0)
    assert (await (await start(["bash", "-c", script])).finish()).is_success == is_sound


POLLER = "import time\nwhile open('/proc/self/stat').read(): time.sleep(0.1)"
LOGGER = "import time\nwhile True:\n    print(1, flush=True)\n    time.sleep(0.3)"


@pytest.mark.parametrize(
    "script",
    [
        "while :; do date >>log; sleep 0.4; done & for n in 1 2; do echo; done; sleep 0.1",
        "watch() {\n while true\n do echo 'not done'; sleep 0.4\n done\n}\nwatch | cat & sleep 500 &",
        'python3 -c "$0" &',
        'python3 -c "$1" >log &',
        "note() { echo ${1}; }; while :; do note up; sleep 0.4; done >log & exit 0",
    ],
)
async def test_a_stray_monitor_neither_fails_nor_holds_its_job(start, monkeypatch, script):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 3.0)
    monkeypatch.setattr(leftovers, "POLLING_SECONDS", 4.0, raising=False)
    monkeypatch.setattr(leftovers, "TRICKLE_SECONDS", 8.0)
    outcome = await (await start(["sh", "-c", script, POLLER, LOGGER])).finish()
    assert outcome.is_success and outcome.detail.startswith("killed")


@pytest.mark.parametrize(
    "loop",
    [
        "while read n; do sleep 0.4; done <in",
        "for n in $(cat in); do echo >>log; timeout 0.4 tail -f /dev/null; done",
        "cat in | while read n; do sleep 0.4; done",
        "for n in $(cat in); do echo >>log; sleep 0.4; done",
        "while :; do echo >>log; sleep 0.4; [ $((n += 1)) = 15 ] && break; done",
    ],
)
async def test_a_slow_worker_beside_a_monitor_is_not_taken_for_one(start, monkeypatch, loop):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 2.5)
    monkeypatch.setattr(leftovers, "POLLING_SECONDS", 3.0, raising=False)
    job = await start(f"seq 15 >in; while :; do date >>m; sleep 1; done & ({loop}; echo 42) &")
    assert ((await job.finish()).is_success, job.stdout) == (True, "42\n")


async def test_input_that_was_meant_for_another_process_fails_no_job(start, monkeypatch):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 1.0)
    source = "import subprocess, time; subprocess.Popen('sleep 500; :', shell=True); time.sleep(4)"
    assert (await (await start(["sh", "-c", 'seq 100 | python3 -c "$0"', source])).finish()).is_success


@pytest.mark.parametrize(
    "script",
    [
        "f() { echo >>log; [ $((n += 1)) = 15 ] && echo 42 && exit; }\nwhile :; do f; sleep 0.4; done &",
        "printf 'f() { echo >>log; [ $((n += 1)) = 15 ] && echo 42 && exit; }' >lib; . ./lib\n"
        "while :; do f; sleep 0.4; done &",
        "(timeout 6 sh -c 'while :; do echo >>log; sleep 0.4; done'; echo 42) &",
        "(while :; do echo >>log; sleep 0.4; done & sleep 6; kill $!; echo 42) &",
        "(set -e; trap 'echo 42' 0; while :; do echo >>log; [ $((n += 1)) != 15 ]; sleep 0.4; done) &",
        'python3 -c "$0" &',
        'python3 -c "$1" &',
    ],
)
async def test_a_loop_whose_way_out_is_elsewhere_is_no_monitor(start, monkeypatch, script):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 2.5)
    monkeypatch.setattr(leftovers, "POLLING_SECONDS", 3.0)
    source = "import sys, time\nleft = [0] * {}\ndef step(): {}; print(file=sys.stderr)\n"
    source += "try:\n while True:\n  step(); time.sleep(0.4)\nfinally: print(42)"
    sources = source.format(15, "left.pop(); left or sys.exit()"), source.format(15, "left.pop()")
    job = await start(["sh", "-c", script, *sources])
    assert ((await job.finish()).is_success, job.stdout) == (True, "42\n")


def test_a_monitors_child_that_ends_during_a_look_is_no_worker():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as monitor, subprocess.Popen(["true"]) as ended:
        ended.wait()
        assert not leftovers._may_finish([monitor.pid, ended.pid], {monitor.pid})
