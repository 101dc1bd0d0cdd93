"""A job never succeeds, and is never saved, while one of its programs has left off with exit code 85."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.runtime.starved_listener import end_beside_a_starved_listener
from tidepool.drivers.interface import SafePoint
from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)
STEP = "sh -c 'sleep 0.3; echo >>steps; [ $(wc -l <steps) = 3 ] || exit 85; echo whole'"
# Its timer's handler is set without SA_RESTART, so it calls off many an exit that is being handed over.
TIMED = """
#include <signal.h>
#include <sys/time.h>
static void tick(int number) {}
int main(void) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 50}, {0, 50}}, 0);
    return 85;
}
"""
ALLOCATES = """
import os, signal
signal.signal(signal.SIGALRM, lambda *_: None)
signal.siginterrupt(signal.SIGALRM, {interrupts})
signal.setitimer(signal.ITIMER_REAL, 1e-4, 1e-4)
file = os.open("big", os.O_RDWR | os.O_CREAT)
for _ in range(100):
    os.posix_fallocate(file, 0, 70 << 20)
signal.setitimer(signal.ITIMER_REAL, 0)
"""


@pytest.mark.parametrize(
    "script",
    [
        f"{STEP} | tee log",
        f"{STEP}; echo tidied",
        f"{STEP} & wait",
        f"{STEP}; {STEP}; true",
        f"CASE=a {STEP}; CASE=b {STEP} || CASE=b {STEP}",
        f"(CASE=a {STEP}; CASE=b {STEP}; exit $?); CASE=b {STEP}",
        f"{STEP}; {STEP.replace('steps', 'later-steps')}",  # a stage that starts too soon
        "(exit 85) | cat; (sleep 0.1)",
        "python3 -c 'import os; os._exit(256 + 85)' | cat",
        "python3 -c 'import os, subprocess, sys; subprocess.run(sys.argv[1:])' sh -c 'exit 85'",
    ],
)
async def test_a_job_that_hides_the_code_fails_and_names_the_fix(start, script):
    outcome = await (await start(script)).finish()
    assert (outcome.cause, outcome.exit_code, "pipefail" in outcome.detail) == (Cause.EXITED, 1, True)


@pytest.mark.parametrize(
    "script",
    [
        f"set -o pipefail; {STEP} | cat",
        f"{STEP}; code=$?; sleep 0.05; exit $code",
        f"until {STEP}; do :; done",
        f"until ({STEP}; exit $?); do :; done",
        "until sh -c 'SESSION=$$ \"$@\"; exit $?' launcher " + STEP + "; do :; done",
        f"{STEP}; (exit $?)",
        f"[ -e steps ] || sh -c 'sleep 0.6; exit 85' & {STEP}; code=$?; wait; exit $code",
        "TIDEPOOL_OWN_85=1 sh -c 'exit 85' || echo whole",
        "sh -c 'exit 84'; sh -c 'exit 86'; echo whole",
    ],
)
async def test_a_job_that_deals_with_the_code_ends_right(start, script):
    job = await start(["bash", "-c", script])
    assert (await job.finish(), job.stdout) == (SUCCESS, "whole\n")


@pytest.mark.parametrize("interrupts", [False, True])
async def test_an_fallocate_that_a_signal_calls_off_is_not_taken_for_an_exit(start, interrupts):
    job = await start(["python3", "-c", ALLOCATES.format(interrupts=interrupts)], disk=100 << 20)
    assert await job.finish() == SUCCESS


async def test_its_own_failure_keeps_its_code(start):
    assert await (await start(f"{STEP} || exit 3")).finish() == Outcome(Cause.EXITED, 3)


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
async def test_a_signal_during_the_exit_changes_nothing(start, tmp_path):
    (work := tmp_path / "work").mkdir()
    subprocess.run(["cc", "-xc", "-", "-o", work / "timed"], input=TIMED.encode(), check=True)
    job = await start(["./timed"], work=work)
    for _ in range(20):
        assert await job.sandbox.next_event() == SafePoint(exited=True)
        await job.sandbox.resume()
    await job.sandbox.kill()
    for _ in range(5):
        assert (await (await start("./timed | cat", work=work)).finish()).exit_code == 1


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
@pytest.mark.parametrize("script", ["./timed & exec sleep 0.5", "./timed; fallocate -l 70M big; rm big"])
async def test_nor_does_it_make_a_job_succeed_whose_other_calls_are_handed_over(start, tmp_path, script):
    (work := tmp_path / "work").mkdir()
    subprocess.run(["cc", "-xc", "-", "-o", work / "timed"], input=TIMED.encode(), check=True)
    for _ in range(10):
        outcome = await (await start(script, work=work)).finish()
        assert outcome.exit_code == 1 and "85" in outcome.detail


@pytest.mark.parametrize("case", ["after", "beside", "own 85", "harmless"])
def test_no_other_programs_call_excuses_an_exit_that_was_called_off_unheard(case):
    alone = [
        "bwrap",
        "--unshare-all",
        "--as-pid-1",
        "--die-with-parent",
        "--dev-bind",
        "/",
        "/",
        "--proc",
        "/proc",
    ]
    command = [*alone, sys.executable, Path(__file__).with_name("late_listener.py"), case]
    verdict = subprocess.check_output(command, text=True, timeout=100)
    assert verdict.startswith("sound" if case == "harmless" else "a process exited with 85")


CASE = "sh -c 'cat $1; echo >>$0; echo $0; [ $(wc -l <$0) = 3 ] || exit 85'"


def loop(body):
    return f"code=0; for case in a b c; do {body} || code=$?; done; exit $code"


async def test_a_loop_over_cases_must_pass_the_code_on_at_once_as_the_pool_may_have_asked(start):
    outcome = await (await start(loop(f"sleep 0.05; {CASE} $case /dev/null"))).finish()
    assert (outcome.exit_code, "pipefail" in outcome.detail) == (1, True)


SOLVE = (
    "sh -c 'read c; sleep 0.3; [ $c = b ] || cat $c.state || { echo whole >$c.state; exit 85; }; sleep 0.3'"
)


@pytest.mark.parametrize("feed", ["<$c.in", "echo $c |", "cp $c.in in; <in"])
@pytest.mark.parametrize(("cases", "is_whole"), [("a b", False), ("a a", True)])
async def test_the_next_case_on_stdin_is_no_new_start(start, feed, cases, is_whole):
    job = await start(f"echo a >a.in; echo b >b.in; for c in {cases}; do {feed} {SOLVE}; done")
    assert (await job.finish()).is_success == is_whole


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7302: a process that ended may have made it")
async def test_nor_is_an_fallocate_that_is_called_off_while_other_processes_end(start):
    script = 'while :; do sleep 0.01; done & python3 -c "$0"; kill $!'
    job = await start(["sh", "-c", script, ALLOCATES.format(interrupts=True)], disk=100 << 20)
    assert (await job.finish()).is_success


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
@pytest.mark.parametrize("script", ["exec ./timed", "./timed | cat"])
async def test_an_end_is_not_judged_before_a_starved_listener_has_heard_of_it(start, tmp_path, script):
    (work := tmp_path / "work").mkdir()
    subprocess.run(["cc", "-xc", "-", "-o", work / "timed"], input=TIMED.encode(), check=True)
    job = await start(f": >waiting; while [ -e waiting ]; do sleep 0.01; done; {script}", work=work)
    event = await end_beside_a_starved_listener(job.sandbox, work / "waiting")
    assert event.exit_code == 1 if "cat" in script else event == SafePoint(exited=True), event


@pytest.mark.parametrize(
    ("script", "is_success"),
    [
        ("for n in 1 2; do echo $n | {}; [ $? = 85 ] && echo later; done; :", False),
        ("n=1; while [ $n -le 2 ]; do echo $n | {}; [ $? = 85 ]; n=$((n+1)); done", False),
        ("until :; do :; done; echo 1 | {0}; until echo 2 | {0}; do :; done", False),
        ("until echo 12 | {}; do :; done", False),  # sound, but it makes the same calls as those
        ("until echo 12 | TIDEPOOL_OWN_85=1 {}; do :; done", True),
    ],
)
async def test_a_new_pipe_is_another_case_unless_the_program_reads_its_state(start, script, is_success):
    solve = "sh -c 'read n; sleep 0.3; [ -e out ] || { echo $n >out; exit 85; }'"
    outcome = await (await start(["bash", "-c", script.format(solve)])).finish()
    assert (outcome.is_success, "TIDEPOOL_OWN_85" in outcome.detail) == (is_success, not is_success)
