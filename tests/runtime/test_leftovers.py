"""A job ends when all of its processes have, and succeeds only if none but daemons had to be killed."""

import subprocess
import time

import pytest

from tidepool import process_tree
from tidepool.drivers.sandbox import daemons, leftovers
from tidepool.model.job import Cause, Outcome

REPORT = """
import sys, time
total = sum(map(int, open("/tmp/f"))); open("/tmp/closed", "w"); time.sleep(1); print(total)
"""
BUSY = "python3 -c \"import subprocess; subprocess.Popen('exec yes >/dev/null', shell=True, stdin=-1)\""
KILLED = pytest.mark.parametrize(
    "script",
    [
        "sleep 500 &",
        "sleep 500 >/dev/null 2>&1 &",  # silent, but in the command's session
        "setsid sleep 500 >log 2>/dev/null &",  # in another, but with a log
        "setsid sleep 500 >/dev/null &",
        "exec setsid sh -c 'sleep 500 >/dev/null 2>&1 &'",  # the command has made that session its own
        "setsid sleep 500 >/dev/null 2>&1 & sleep 500 &",
        "python3 -c \"import subprocess; subprocess.Popen(['sleep', '500'], stdin=-1, stdout=-1)\"",
        "echo line > >(read line; exec sleep 500 >packed)",
        "mkfifo f; sleep 500 3<f & echo line >f; rm f",
    ],
)
LISTENING = "import os, socket, time; server = socket.create_server(('localhost', 0))"
UNDUMPABLE = (
    f"import ctypes; ctypes.CDLL(None).prctl(4, 0); {LISTENING}; os.dup2(server.fileno(), 9); server.close()"
)
UNDUMPABLE += "; socket.socket(fileno=9).accept()"


@pytest.fixture
def brief(monkeypatch):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 1.0)
    monkeypatch.setattr(leftovers, "IDLE_SECONDS", 2.0)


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


@pytest.mark.parametrize(
    "script",
    ["(sleep 2; echo 42) &", "echo 42 > >(read it; sleep 2; echo $it)", "setsid sh -c 'sleep 2; echo 42' &"],
)
async def test_one_that_rests_for_longer_than_a_daemon_may_is_waited_for(start, monkeypatch, script):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 0.3)
    job = await start(["bash", "-c", script])
    assert (await job.finish(), job.stdout) == (Outcome(Cause.EXITED, 0), "42\n")


@KILLED
async def test_one_that_has_to_be_killed_fails_the_job_and_is_named(start, brief, script):
    outcome = await (await start(["bash", "-c", script])).finish()
    assert (outcome.is_success, outcome.is_of_leftovers, outcome.shown_code) == (False, True, 0)
    assert outcome.detail.startswith("killed sleep") and 'leftovers = "kill"' in outcome.detail


@pytest.mark.parametrize(
    "script", ["while :; do date >>log; sleep 0.4; done &", "sleep 500 & exit 10", "sleep 500 & exit 85"]
)
async def test_so_it_does_if_it_is_a_monitor_and_whatever_the_commands_good_code(start, brief, script):
    outcome = await (await start(script, success_codes=(0, 10))).finish()
    assert outcome.is_of_leftovers and not outcome.judged_by((0, 10)).is_success


@pytest.mark.parametrize("script", ["yes >/dev/null & exit 3", f"{BUSY}; exit 3", "sleep 500 & exit 3"])
async def test_a_command_that_failed_keeps_its_code_and_waits_only_briefly(start, monkeypatch, script):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 1.0)
    outcome = await (await start(script)).finish()
    assert (outcome.exit_code, outcome.is_of_leftovers) == (3, False)
    assert outcome.detail.startswith(("killed sleep", "killed yes"))


@pytest.mark.parametrize(
    ("output", "is_daemon"), [(">/dev/null 2>&1", True), (">&- 2>&-", True), (">log 2>&1", False)]
)
@pytest.mark.parametrize("program", ["sleep 500", 'python3 -c "$0"'])
async def test_a_daemon_is_killed_without_blame(start, brief, program, output, is_daemon):
    outcome = await (await start(["sh", "-c", f"setsid {program} {output} & sleep 0.5", UNDUMPABLE])).finish()
    assert (outcome.is_success, outcome.detail[:6]) == (is_daemon, "killed")


async def test_a_worker_that_detaches_and_rests_is_not_lost(start, brief):
    job = await start("setsid sh -c 'sleep 500; echo 42 >result' >/dev/null 2>&1 &")
    assert not (await job.finish()).is_success


async def test_a_detached_tail_that_nobody_hears_is_killed_without_blame(start, brief):
    outcome = await (await start("setsid tail -f /dev/null >/dev/null 2>&1 &")).finish()
    assert outcome.is_success and outcome.detail.startswith("killed tail")


@pytest.mark.parametrize(
    "script",
    [
        "setsid sh -c 'tail -f /dev/null; : >result' >/dev/null 2>&1 &",
        "setsid tail -f /dev/null >result 2>&1 &",
        *(
            f"printf '#!%s\\nimport time; time.sleep(500)' $(command -v python3) >{name}; chmod +x {name};"
            f"setsid ./{name} >/dev/null 2>&1 &"
            for name in ("tail", "sleep")
        ),
    ],
    ids=["awaited", "into a file", "script named tail", "script named sleep"],
)
async def test_but_not_one_that_could_do_more(start, brief, script):
    assert (await (await start(script)).finish()).is_of_leftovers


def detached(program):
    return [
        "sh",
        "-c",
        'setsid python3 -c "$0" >/dev/null 2>&1 &',
        f"import os, select, signal, threading, time; {program}",
    ]


@pytest.mark.parametrize(
    "rest",
    [
        "time.sleep(2)",
        "import socket; (it := socket.socket(type=2)).sendto(b'x', ('localhost', 8125)); time.sleep(2)",
        "os.system('sleep 2')",
        "select.poll().poll(2000)",
        "select.select([], [], [], 2)",
        "select.epoll().poll(2)",
        "threading.Event().wait(2)",
        "(timer := threading.Timer(2, int)).start(); timer.join()",
        "signal.signal(signal.SIGALRM, lambda *_: None); signal.alarm(2); signal.pause()",
        "signal.pthread_sigmask(0, [signal.SIGALRM]); signal.alarm(2); signal.sigwait([signal.SIGALRM])",
        "os.fork() or (signal.alarm(2), signal.pause()); os.wait()",
        "signal.signal(signal.SIGALRM, lambda *_: 1 / 0); signal.alarm(2)\n"
        "try: select.epoll().poll()\nexcept ZeroDivisionError: pass",
        f"{LISTENING}; time.sleep(2)",
        f"{LISTENING}; select.select([server], [], [], 2)",
        f"{LISTENING}; os.fork() and (os.wait(), os._exit(0)); time.sleep(2)",
        "import socket; (it := socket.socket(type=2)).bind(('localhost', 8125)); time.sleep(2)",
        f"{LISTENING}; server.setsockopt(1, socket.SO_RCVTIMEO, (2).to_bytes(16, 'little'))\n"
        "try: server.accept()\nexcept OSError: pass",
        "r, w = os.pipe(); os.dup2(w, 9); os.system('sleep 2 &'); os.close(w); os.close(9); os.read(r, 1)",
    ],
)
async def test_it_is_waited_for_however_it_rests(start, monkeypatch, rest):
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 0.3)
    job = await start(detached(f"{rest}\nopen('result', 'w')"))
    assert await job.finish() == Outcome(Cause.EXITED, 0)
    assert (job.work / "result").exists()


@pytest.mark.parametrize(
    "wait",
    [
        "signal.pause()",
        "signal.signal(signal.SIGALRM, print); signal.pause()",
        "signal.sigwait([signal.SIGALRM])",
        "import ctypes; ctypes.CDLL(None).epoll_wait((it := select.epoll()).fileno(), bytes(12), 1, -1)",
        "import socketserver; socketserver.UDPServer(('localhost', 8125), int).handle_request()",
        "select.poll().poll()",
        "os.read(os.pipe()[0], 1) if not os.fork() else os.wait()",
        "threading.Thread(target=select.epoll().poll).start(); threading.Event().wait()",
        f"{LISTENING}; os.fork(); server.accept()",
    ],
)
async def test_one_that_can_do_no_more_is_killed_without_blame(start, brief, wait):
    outcome = await (await start(detached(wait))).finish()
    assert outcome.is_success and outcome.detail.startswith("killed python3")


@pytest.mark.parametrize(
    ("wait", "is_spent"),
    [
        (f"{LISTENING}; server.accept()", True),
        ("select.poll().poll()", True),
        ("select.epoll().poll()", True),
        ("select.poll().poll(2000)", False),
        ("select.epoll().poll(2)", False),
        ("(timer := threading.Timer(2, int)).start(); timer.join()", False),
        ("signal.signal(signal.SIGALRM, lambda *_: None); signal.alarm(2); signal.pause()", False),
    ],
)
async def test_one_whose_calls_proc_will_not_show_is_judged_like_any(start, monkeypatch, wait, is_spent):
    """As an undumpable one is, by an agent that is not root."""

    def read(path, read=process_tree.read):
        if path.endswith("/syscall"):
            raise PermissionError
        return read(path)

    monkeypatch.setattr(process_tree, "read", read)
    monkeypatch.setattr(leftovers, "GRACE_SECONDS", 0.3)
    monkeypatch.setattr(leftovers, "IDLE_SECONDS", 15.0)
    job = await start(detached(f"{wait}\nopen('result', 'w')"))
    assert (await job.finish()).is_success and (job.work / "result").exists() != is_spent


GRADLE = "org.gradle.launcher.daemon.bootstrap.GradleDaemon"


@pytest.mark.parametrize(
    ("program", "words", "is_excused"),
    [
        ("java", f"./java -c 'import time; time.sleep(500)' {GRADLE}", True),
        ("java", "./java -c 'import time; time.sleep(500)' Worker", False),
        ("sccache", "env SCCACHE_START_SERVER=1 ./sccache -c 'import time; time.sleep(500)'", True),
        ("sccache", "./sccache -c 'import time; time.sleep(500)'", False),
        ("java", f"./java -c 'import time; time.sleep(500)' {GRADLE} >&- 2>&- & setsid cat f", False),
    ],
    ids=["gradle", "another java", "sccache", "its client", "beside a waiter"],
)
async def test_a_build_tools_server_is_excused_only_if_nobody_can_be_waiting_for_it(
    start, brief, program, words, is_excused
):
    """Python plays the part."""
    job = await start(f"mkfifo f; cp /usr/bin/python3 {program}; setsid {words} >/dev/null 2>&1 &")
    outcome = await job.finish()
    assert outcome.is_success == is_excused and program in outcome.detail


async def test_nor_is_a_worker_lost_that_also_listens(start, brief):
    job = await start(detached(f"{LISTENING}; time.sleep(500); open('result', 'w')"))
    assert not (await job.finish()).is_success


def test_a_waiter_that_was_woken_during_the_look_is_not_taken_for_spent(monkeypatch):
    """The second wakes the first, and is waiting by the time that it is looked at."""
    first = subprocess.Popen(["sh", "-c", "read line; echo woken; while :; do :; done"], stdin=-1, stdout=-1)
    second = subprocess.Popen(["cat"], stdin=-1, stdout=first.stdin)
    look = daemons._waits_for_ever

    def look_late(pid):
        if pid == second.pid:
            second.stdin.write(b"\n"), second.stdin.flush(), first.stdout.readline()
        while not look(pid):
            time.sleep(0.01)
        return True

    monkeypatch.setattr(daemons, "_waits_for_ever", look_late)
    with first, second:
        try:
            assert not daemons.can_do_no_more([first.pid, second.pid], lambda _: False)
        finally:
            first.kill(), second.kill()


async def test_a_bash_with_a_trap_can_do_no_more_though_it_catches_alarms(start, brief):
    job = await start("mkfifo f; setsid bash -c 'trap : EXIT; read line <f' >/dev/null 2>&1 &")
    assert (await job.finish()).is_success


@pytest.mark.parametrize("code", [0, 3])
async def test_if_the_job_says_so_all_are_killed_at_once_and_the_command_decides(start, code):
    outcome = await (await start(f"yes >/dev/null & sleep 0.3; exit {code}", leftovers="kill")).finish()
    assert (outcome.exit_code, outcome.detail) == (code, "killed yes, which outlived the command")


async def test_a_daemon_that_is_killed_after_exit_85_is_named_at_the_end(start, brief):
    script = "[ -e again ] && exit; setsid sleep 500 >&- 2>&- & touch again; exit 85"
    outcome = await (await start(script)).finish()
    assert outcome.is_success and outcome.detail.startswith("killed sleep")


SPIN = "import time\nend = time.monotonic() + {}\nwhile time.monotonic() < end: pass\n"
WORKERS = {
    "computes": SPIN.format(4) + "print(42)",
    "starts programs": "import subprocess\n"
    f"for _ in range(20): subprocess.run(['python3', '-c', {SPIN.format(0.2)!r}])\n"
    "print(42)",
}


@pytest.mark.parametrize("work", WORKERS)
async def test_one_that_works_is_part_of_the_job(start, brief, work):
    job = await start(["sh", "-c", 'python3 -c "$0" &', WORKERS[work]])
    assert (await job.finish(), job.stdout) == (Outcome(Cause.EXITED, 0), "42\n")


async def test_so_is_one_that_gets_too_little_cpu_to_look_busy(start, brief, monkeypatch):
    monkeypatch.setattr(leftovers, "IDLE_SHARE", 100.0)
    job = await start(["bash", "-c", 'echo 1 > >(read n; python3 -c "$0")', WORKERS["computes"]])
    assert (await job.finish(), job.stdout) == (Outcome(Cause.EXITED, 0), "42\n")


async def test_one_that_the_host_keeps_from_printing_is_not_idle(start, brief):
    until = time.monotonic() + 4
    job = await start("seq 100000 &", may_print=lambda: time.monotonic() > until)
    assert (await job.finish(), len(job.stdout.split())) == (Outcome(Cause.EXITED, 0), 100000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="2553: it looks like a worker that rests")
async def test_a_forgotten_helper_does_not_fail_a_sound_job(start, brief):
    assert (await (await start("sleep 500 & echo done")).finish()).is_success
