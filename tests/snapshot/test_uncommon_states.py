"""States that few jobs have are saved too, and come back as they were."""

# ruff: noqa: E501
from types import SimpleNamespace

import pytest

from tests.snapshot.test_shared_state import PROGRAM
from tidepool.drivers.interface import Declined
from tidepool.drivers.snapshot.init.job import Job
from tidepool.drivers.snapshot.init.part import Decline
from tidepool.drivers.snapshot.init.tasks import Tasks
from tidepool.drivers.snapshot.layout import REAPER_PID
from tidepool.model.job import Cause, Outcome

IGNORING = "signal.signal(signal.SIGTRAP, signal.SIG_IGN); move(); os.kill(os.getpid(), signal.SIGTRAP)"
CASES = {
    "an ignored SIGTRAP": IGNORING,
    "the size of the output's pipe": "fcntl.fcntl(1, fcntl.F_SETPIPE_SZ, 1 << 18); move(); assert fcntl.fcntl(1, fcntl.F_GETPIPE_SZ) == 1 << 18",
    "what lies under a private page, if it is shared with a child": "os.write(file := os.memfd_create('x'), b'a' * P); put(at := new(P, 2, file), b'b'); os.close(file); worker(); move(); libc.madvise(L(at), P, 4); assert get(at, 1) == b'a'; join()",
    "bytes past the end of shared memory": """
files = os.memfd_create("x"), os.open("/dev/shm/x", os.O_RDWR | os.O_CREAT); areas = [os.ftruncate(each, 8) or new(P, 1, each) for each in files]
for at in areas: put(at, noise(P))
def state(): return [(os.fstat(each).st_size, os.fstat(each).st_mtime_ns) for each in files[1:]] + [get(at, P) for at in areas]
before = state(); move(); move(); assert state() == before
""",
    "a daemon under the job's own reaper": """
libc.prctl(36, 1, 0, 0, 0)
daemon = int(subprocess.check_output("sleep 200 >/dev/null 2>&1 & echo $!", shell=True, start_new_session=True))
leader = subprocess.Popen("(sleep 200 & echo $!); echo; exec cat", shell=True, start_new_session=True, stdin=-1, stdout=-1); member = int(leader.stdout.readline()); leader.stdout.readline()
sessions = [*map(os.getsid, (daemon, member))]; move(); move(); assert [*map(os.getsid, (daemon, member))] == sessions
for each in (daemon, member): os.kill(each, 9); assert os.wait() == (each, 9)
leader.communicate()
""",
    "a deleted socket with a relative name": """
(server := socket.socket(1)).bind("s"); server.listen(); os.unlink("s"); move(); move()
assert (server.getsockname(), os.listdir()) == ("s", [])
""",
    "a timer on another thread's CPU time": """
signal.pthread_sigmask(signal.SIG_BLOCK, [40]); timer, made, go = ctypes.c_int(), threading.Event(), threading.Event()
def left(): libc.syscall(224, timer, found := (L * 4)()); return found[2] * 10**9 + found[3]
def work():
    libc.syscall(222, 3, struct.pack("qii48x", 0, 40, 0), ctypes.byref(timer)); libc.syscall(223, timer, 0, struct.pack("4q", 0, 0, 500, 0), None)
    made.set(); go.wait(); seen.extend([left(), left()])
seen = []; (other := threading.Thread(target=work)).start(); made.wait(); move(); move(); go.set(); other.join()
assert 500 * 10**9 > seen[0] > seen[1] > 400 * 10**9
""",
    "an old signal's frame, while `system` runs": """
open("p.c", "w").write(r'''#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <time.h>
#include <unistd.h>
volatile int has_rung, was_in_clock;
void ring(int n, siginfo_t *i, void *at) { was_in_clock = ((ucontext_t *)at)->uc_mcontext.gregs[REG_RIP] - getauxval(AT_SYSINFO_EHDR) < 8192, has_rung = 1; }
int step(void) { char command[32768]; return system(strcpy(command, "echo; exec cat")); }
int main(void) {
    struct timespec now; sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = ring, .sa_flags = SA_SIGINFO}, 0);
    while (!was_in_clock) for (has_rung = 0, ualarm(1000, 0); !has_rung;) clock_gettime(CLOCK_MONOTONIC, &now);
    return step();
}'''); subprocess.run(["gcc", "-Wl,-z,now", "p.c"], check=True)
child = subprocess.Popen("./a.out", stdin=-1, stdout=-1); child.stdout.readline(); move(); child.communicate(); assert not child.returncode
""",
}


@pytest.mark.parametrize("case", CASES)
async def test_it_comes_back(moved, case):
    await moved(PROGRAM + CASES[case])


@pytest.mark.xfail(strict=True, raises=Declined, reason="4218: it cannot be told from a running handler's")
async def test_an_old_signals_frame_while_that_signal_is_blocked(moved):
    await moved(
        PROGRAM
        + CASES["an old signal's frame, while `system` runs"]
        .replace("return step();", "return sighold(SIGALRM), step();")
        .replace('"gcc",', '"gcc", "-w",')
    )


async def test_a_job_that_is_only_saved_still_ignores_sigtrap(start):
    job = await start(python=PROGRAM + IGNORING)
    assert await job.at_move() and await job.save()
    job.go_on()
    assert (await job.finish()).outcome == Outcome(Cause.EXITED, 0)


def test_nothing_is_dumped_once_the_reaper_has_ended():
    """Process 1 then answers that it is too late, if the command has ended too."""
    job = Job("", "", 0)
    job.everyone = [SimpleNamespace(pid=REAPER_PID, status={"State": "Z (zombie)"})]
    with pytest.raises(Decline, match="has ended"):
        Tasks().check(job)
