"""A sanitizer's leak check has a helper trace the program, which fails while the engine holds that."""

import subprocess

import pytest

from tidepool.drivers.interface import Declined

# The helper attaches as soon as it sees that someone else has, or that the snapshot is over.
CHECKER = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>
char stack[65536], text[4096];
int status, result;
int helper(void *unused) {
    close(creat("waiting", 0600));
    while (!access("waiting", F_OK) && pread(status, text, 4095, 0) && strstr(text, "TracerPid:\\t0")) {}
    return result = ptrace(PTRACE_SEIZE, getppid(), 0, 0) || !strstr(text, "TracerPid:\\t0");
}
int main(void) {
    status = open("/proc/self/status", O_RDONLY), prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
    waitpid(clone(helper, stack + sizeof stack, CLONE_VM | CLONE_FS | CLONE_FILES, 0), 0, __WALL);
    return result;
}
"""


async def test_a_program_whose_helper_may_trace_it_is_not_touched(start, tmp_path):
    subprocess.run(["gcc", "-xc", "-", "-o", tmp_path / "p"], input=CHECKER, text=True, check=True)
    job = await start(["./p"], inputs={"p": (tmp_path / "p").read_bytes()})
    await job.at_move()
    for _ in range(10):
        with pytest.raises(Declined):
            await job.save()
    job.go_on()
    assert (await job.finish()).outcome.exit_code == 0


@pytest.mark.xfail(strict=True, raises=Declined, reason="7200: a thread can have only one tracer")
async def test_it_is_saved_all_the_same(start, tmp_path):
    subprocess.run(["gcc", "-xc", "-", "-o", tmp_path / "p"], input=CHECKER, text=True, check=True)
    job = await start(["./p"], inputs={"p": (tmp_path / "p").read_bytes()})
    await job.at_move()
    await job.save()


ZOMBIE = """import ctypes
if not (child := ctypes.PyDLL(None).syscall(56, %d, None, None, None, None)): os._exit(7)
os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT | 1 << 30); move()
print(os.waitpid(child, -1 << 31)[1] >> 8)"""  # __WALL, and __WCLONE


@pytest.mark.parametrize("number", [0, 28])
async def test_an_ended_child_that_sent_no_sigchld_is_declined_for_what_it_is(start, number):
    job = await start(python=ZOMBIE % number)
    assert await job.at_move()
    with pytest.raises(Declined, match="has ended without SIGCHLD"):
        await job.save()
    job.go_on()
    assert (await job.finish()).stdout == "7\n"


@pytest.mark.xfail(strict=True, raises=Declined, reason="8101: the engine makes every child send SIGCHLD")
async def test_such_a_child_comes_back(moved):
    assert await moved(ZOMBIE % 0) == "7\n"
