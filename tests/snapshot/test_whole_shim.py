"""What the shim changes on the way out it undoes on the way in, so that no program can tell."""

import errno
import json
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

import tidepool.engine
from tidepool.drivers.snapshot import layout

LIBC = "import ctypes, signal, struct, threading; libc = ctypes.CDLL(None)\n"
SPENT = LIBC + "while time.process_time() < 1.5: pass\nmove()\nbegan = time.process_time()\n"
SOON = "when = struct.pack('2q', *divmod(int((began + 0.1) * 1e9), 10**9))\n"
DEADLINES = {
    "timer": """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
assert not libc.timer_create(2, None, ctypes.byref(timer := ctypes.c_void_p()))
assert not libc.timer_settime(timer, 1, bytes(16) + when, None)
while not signal.sigpending(): pass
""",
    "sleep": """
(sleeper := threading.Thread(target=libc.clock_nanosleep, args=(2, 1, when, None))).start()
while sleeper.is_alive(): pass
""",
}
CANCELLED = """
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>
void say(void *unused) { write(1, "cleaned ", 8); }
void *work(void *reads) {
    int ends[2];
    pthread_cleanup_push(say, 0);
    close(open("/dev/null", O_RDONLY)), pipe(ends);
    reads ? read(ends[0], ends, 1) : open("fifo", O_RDONLY);
    pthread_cleanup_pop(0);
    return 0;
}
int main(void) {
    pthread_t thread;
    alarm(20);
    for (long reads = 0; reads < 2; reads++)
        pthread_create(&thread, 0, work, (void *)reads), sleep(1),
        pthread_cancel(thread), pthread_join(thread, 0);
}
"""
# Steps through an `open` until WHERE holds in the shim, and is cancelled just there.
STEPPED = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
volatile int arrived, cancelled, cleaned;
int countdown;
void clean(void *unused) { cleaned = 1; }
void step(int signal, siginfo_t *unused, void *context) {
    greg_t *at = ((ucontext_t *)context)->uc_mcontext.gregs;
    int entering = at[REG_RIP] >> 16 == 0x55200000;
    int returning = entering && !memcmp((void *)at[REG_RIP], "\x0f\x05", 2);
    if (!WHERE) return;
    if (returning) at[REG_RAX] = dup(1), at[REG_RCX] = at[REG_RIP] += 2; /* a step would overshoot */
    at[REG_EFL] &= ~0x100;
    for (arrived = 1; !cancelled;) {}
}
__attribute__((noinline)) void start_stepping(void) { __asm__("pushf; orl $0x100, (%rsp); popf"); }
void *work(void *unused) {
    pthread_cleanup_push(clean, 0);
    for (int i = 0; i < 3; i++) close(open("/dev/null", O_RDONLY));
    pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, 0); /* as `open` itself does before glibc 2.41 */
    for (start_stepping();;) open("/dev/null", O_RDONLY);
    pthread_cleanup_pop(0);
    return 0;
}
int main(int count, char **words) {
    pthread_t thread;
    if (count > 1) sscanf(words[1], "%d", &countdown);
    struct sigaction action = {.sa_sigaction = step, .sa_flags = SA_SIGINFO | SA_RESTART};
    memset(&action.sa_mask, -1, sizeof action.sa_mask);
    alarm(20), sigaction(SIGTRAP, &action, 0), pthread_create(&thread, 0, work, 0);
    while (!arrived) usleep(1000);
    pthread_cancel(thread), cancelled = 1, pthread_join(thread, 0), printf("%d", cleaned);
}
"""
OPENS = """
#include <fcntl.h>
#include <stdio.h>
#include <sys/resource.h>
#include <unistd.h>
#include <pthread.h>
void *linked = pthread_cancel;
int main(void) {
    struct rusage usage;
    for (int i = 0; i < 5000; i++) close(open("/dev/null", O_RDONLY));
    getrusage(RUSAGE_SELF, &usage), printf("%ld", usage.ru_nvcsw);
}
"""
TWICE = r"""
#include "shim.c"
int main(void) {
    SYS(mmap, STATE, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1);
    const char rewritten[] = "\xe9\x00\x48\x89\xff\x0f\x05\xc3\xcc\xcc\xcc\xcc\xcc\xcc\xcc";
    uint8_t *code = memcpy((char *)allocate(PAGE) + 512, rewritten, sizeof rewritten);
    SYS(mprotect, code - 512, PAGE, PROT_READ | PROT_EXEC);
    rewrite_site(&(struct call){__NR_times, .next = code + 7});
    return !is_same(code, rewritten, sizeof rewritten);
}
"""


def built(folder, compiler, source, *options):
    if not shutil.which(compiler):
        pytest.skip(f"needs {compiler}")
    words = [compiler, "-w", "-pthread", *options, "-o", folder / "p", "-xc", "-"]
    subprocess.run(words, input=source.encode(), check=True)
    return {"p": (folder / "p").read_bytes()}


@pytest.mark.parametrize("kind", DEADLINES)
async def test_a_deadline_on_the_cpu_clock_comes_in_time(moved, kind):
    assert (
        0.1 <= float(await moved(SPENT + SOON + DEADLINES[kind] + "print(time.process_time() - began)")) < 1
    )


async def test_a_threads_cpu_clock_carries_on_exactly(moved):
    program = """
def step():
    before = time.thread_time(); go.wait(); steps.append(time.thread_time() - before)
steps, go = [], threading.Event()
threads = [threading.Thread(target=step) for _ in range(5)]
for each in threads: each.start()
time.sleep(0.2); move(); move(); go.set()
for each in threads: each.join()
print(min(steps))
"""
    assert 0 <= float(await moved(LIBC + program)) < 0.015


async def test_an_open_stat_file_shows_that_its_process_has_ended(moved):
    program = """
if not (worker := os.fork()): time.sleep(600)
file = os.open(f"/proc/{worker}/stat", os.O_RDONLY)
move(); os.pread(file, 1000, 0); os.kill(worker, 9); os.wait()
try: os.pread(file, 1000, 0)
except ProcessLookupError: print("gone")
"""
    assert await moved(program) == "gone\n"


async def test_a_stat_file_can_be_read_by_one_who_may_write_nothing(moved):
    reader = "subprocess.call('ulimit -f 0; read line </proc/$PPID/stat', shell=True)"
    assert await moved(f"import subprocess; move(); print({reader})") == "0\n"


async def test_a_folder_that_cannot_be_searched_lists_no_deleted_file(moved):
    program = """os.system("mkdir d; touch d/deleted d/kept"); move()
os.system("rm d/deleted; >d/new; chmod 444 d")
print(*sorted(os.listdir("d")))"""
    assert await moved(program) == "kept new\n"


async def test_a_programs_own_filter_judges_its_own_calls_alone(moved):
    program = """move(); os.times()
rules = [(0x20, 0, 0, 0), (0x15, 0, 1, 8), (6, 0, 0, 1 << 31)]  # lseek kills
rules += [(0x15, 0, 1, 100), (6, 0, 0, 0x50000), (6, 0, 0, 0x7FFF0000)]  # times gives 0
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
assert not libc.syscall(317, 1, 0, struct.pack("HP", len(rules), ctypes.addressof(code)))
print(os.listdir("/work"), libc.times(None), flush=True); os._exit(0)
"""
    assert await moved(LIBC + program) == "[] 0\n"


@pytest.mark.parametrize("compiler, option", [("gcc", "-fexceptions"), ("musl-gcc", "-static")])
async def test_a_cancelled_thread_cleans_up(moved, tmp_path, compiler, option):
    inputs = built(tmp_path, compiler, CANCELLED, option)
    assert (
        await moved("os.mkfifo('fifo'); move(); print(os.system('./p'))", inputs=inputs)
        == "cleaned cleaned 0\n"
    )


@pytest.mark.parametrize("where", ["returning", "entering"])
async def test_a_thread_cancelled_in_an_open_that_does_not_wait_cleans_up(moved, tmp_path, where):
    inputs = built(tmp_path, "gcc", STEPPED, "-fexceptions", f"-DWHERE={where}")
    assert int(await moved("move(); os.system('./p')", inputs=inputs)) == 1


async def test_a_thread_cleans_up_wherever_in_the_shim_it_is_cancelled(moved, tmp_path):
    inputs = built(tmp_path, "gcc", STEPPED, "-fexceptions", "-DWHERE=(entering && !countdown--)")
    assert await moved("move(); os.system('seq 400 | xargs -n1 ./p')", inputs=inputs) == "1" * 400


async def test_an_open_that_can_be_cancelled_is_trapped_only_once(moved, tmp_path):
    inputs = built(tmp_path, "musl-gcc", OPENS, "-static")
    assert int(await moved("move(); os.system('./p')", inputs=inputs)) < 500


FIRST_OPEN = """
#include <fcntl.h>
#include <sys/syscall.h>
static long call(long number, long a, long b, long c) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return number;
}
void _start(void) {
    if (FULL) call(SYS_setrlimit, 7, (long)(long[]){3, 64}, 0);
    call(SYS_exit, call(SYS_openat, AT_FDCWD, (long)"/dev/null", O_CLOEXEC) & 127, 0, 0);
}
"""


@pytest.mark.parametrize("is_full, result", [(0, 3), (1, -errno.EMFILE & 127)])
async def test_a_first_open_gets_the_descriptor_that_it_would_have(moved, tmp_path, is_full, result):
    inputs = built(tmp_path, "gcc", FIRST_OPEN, "-static", "-nostdlib", f"-DFULL={is_full}")
    assert (
        int(await moved("import subprocess; move(); print(subprocess.call('./p'))", inputs=inputs)) == result
    )


def test_a_place_is_not_rewritten_twice(tmp_path):
    built(tmp_path, "gcc", TWICE, "-Os", "-ffreestanding", f"-I{Path(tidepool.engine.__file__).parent}")
    assert subprocess.run(tmp_path / "p").returncode == 0


@pytest.mark.skipif(not shutil.which("valgrind"), reason="needs Valgrind")
async def test_valgrind_starts_after_a_restore(moved):
    script = "for i in $(seq 60); do ls; done; "
    script += "for t in none callgrind memcheck; do valgrind -q --tool=$t seq 2; done"
    assert await moved(f"move(); os.system('{script}')") == "1\n2\n" * 3


SAMPLED = """
#include <execinfo.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
volatile int count, cut;
void *frames[64];
void sample(int unused) { count++, cut |= backtrace(frames, 64) < 5; }
int main(int unused, char **words) {
    struct stat status;
    struct sigevent event = {.sigev_signo = atoi(words[1])};
    timer_t timer;
    backtrace(frames, 64), signal(event.sigev_signo, sample), timer_create(CLOCK_MONOTONIC, &event, &timer);
    timer_settime(timer, 0, &(struct itimerspec){{0, 500000}, {0, 500000}}, 0);
    while (count < 2000) stat(".", &status);
    return cut || signal(event.sigev_signo, SIG_IGN) != sample;
}
"""
UNKNOWN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="6201: no unwinder knows the shim")


@pytest.mark.parametrize("number", [signal.SIGPROF, pytest.param(signal.SIGALRM, marks=UNKNOWN)])
async def test_a_handlers_backtrace_is_whole(moved, tmp_path, number):
    inputs = built(tmp_path, "gcc", SAMPLED)
    assert await moved(f"move(); print(os.system('./p {number:d}'))", inputs=inputs) == "0\n"


async def test_a_limit_on_addresses_leaves_as_much_room_after_a_restore(start):
    script = """move() { touch waiting; while [ -e waiting ]; do sleep 0.01; done; }
        look() { ls -d . && ulimit -Sv && ulimit -Hv; }
        (ulimit -v 9000; ulimit -Sv 8000; move; look; seq 30000 | xargs touch; move; look)
        (ulimit -v 8000; look; move; look); look"""
    job = await start(["sh", "-c", script])
    while await job.at_move():
        await job.restore(await job.save())
        job.go_on()
    limits = ". 8000 9000 " * 2 + ". 8000 8000 " * 2 + ". unlimited unlimited"
    assert (await job.finish()).stdout.split() == limits.split()


JUMPING = """
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
jmp_buf start;
volatile int count, blocked, is_ready;
void jump(int unused) { if (is_ready) is_ready = 0, _longjmp(start, 1); }
void ring(int unused) {}
int main(void) {
    struct stat status;
    struct sigaction alarm = {.sa_handler = ring, .sa_flags = SA_RESTART};
    timer_t timer;
    sigfillset(&alarm.sa_mask), sigaction(SIGALRM, &alarm, 0), ualarm(170, 170);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = jump, .sa_flags = SA_RESTART | SA_NODEFER}, 0);
    timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGUSR1}, &timer);
    timer_settime(timer, 0, &(struct itimerspec){{0, 313000}, {0, 313000}}, 0);
    _setjmp(start);
    sigprocmask(SIG_BLOCK, 0, &alarm.sa_mask), blocked += sigismember(&alarm.sa_mask, SIGALRM);
    for (is_ready = ++count < 5000; count < 5000;) stat(".", &status);
    printf("%d\\n", blocked);
}
"""


async def test_a_handler_that_jumps_out_of_the_shim_leaves_no_alarm_blocked(moved, tmp_path):
    assert await moved("move(); os.system('./p')", inputs=built(tmp_path, "gcc", JUMPING)) == "0\n"


async def test_a_limit_on_addresses_passes_a_rehearsal(start):
    job = await start(python="import resource; resource.setrlimit(9, (2**32, 2**33)); move()")
    await job.at_move()
    await job.rehearse()


async def test_no_limit_is_raised_where_an_older_shim_would_show_that(start):
    program = """import resource; resource.setrlimit(9, (2**32, 2**32)); move()
print(resource.getrlimit(9)[0] == 2**32, str(2**32) in open("/proc/self/limits").read())"""
    job = await start(python=program)
    await job.at_move()
    saved = await job.save()
    records = json.loads((path := saved.directory / layout.IMAGE / layout.RECORDS).read_text())
    records["parts"]["identity"]["restores"] = 1
    del records["parts"]["identity"]["allowance"]
    path.write_text(json.dumps(records))
    await job.restore(saved)
    await job.restore(await job.save())
    job.go_on()
    assert (await job.finish()).stdout == "True True\n"
