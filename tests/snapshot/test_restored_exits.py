"""After a restore the shim has every call restarted. Where it cannot, a call-off counts as an exit 85."""

import shutil
import subprocess

import pytest

from tests.runtime.test_hidden_exits import SUCCESS, TIMED

MANY_HANDLERS = TIMED.replace(
    "int main(void) {",
    """extern char returns[];
__asm__("returns: .fill 200, 1, 0xc3");
int main(void) {
    for (int n = 0; n < 200; n++) {
        struct sigaction old;
        sigaction(SIGUSR1, &(struct sigaction){.sa_handler = (void *)returns + n}, &old);
        if (n && (old.sa_handler != (void *)returns + n - 1 || old.sa_flags & SA_RESTART)) return 1;
        raise(SIGUSR1);
    }""",
)
NARROW = """
static int call(int number, int a, void *b, int c, int d) {
    __asm__ volatile("int $0x80" : "+a"(number) : "b"(a), "c"(b), "d"(c), "S"(d) : "memory");
    return number;
}
static void tick(void) {}
void _start(void) {
    call(174, 14, (long[5]){(long)tick}, 0, 8);
    call(104, 0, (long[]){0, 20, 0, 20}, 0, 0);
    call(252, CODE, 0, 0, 0);
    __asm__("hlt");
}
"""
STATS = """import os, signal
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.004, 0.004)
for _ in range(3000): os.stat(".")
signal.setitimer(signal.ITIMER_REAL, 0)
"""


@pytest.fixture
def restored(start, tmp_path):
    async def restored(script, source=TIMED, *flags):
        subprocess.run(
            ["gcc", *flags, "-xc", "-", "-o", tmp_path / "timed"], input=source.encode(), check=True
        )
        script = f": >waiting; while [ -e waiting ]; do sleep 0.01; done; {script}"
        job = await start(script, inputs={"timed": (tmp_path / "timed").read_bytes(), "stats": STATS})
        await job.at_move()
        await job.restore(await job.save())
        job.go_on()
        return await job.finish()

    return restored


@pytest.mark.parametrize("source", [TIMED, MANY_HANDLERS], ids=["one handler", "200 handlers"])
async def test_signals_hide_no_exit_85(restored, source):
    result = await restored("for n in {1..50}; do ./timed; echo $?; done | sort -u", source)
    assert (result.stdout, result.outcome.exit_code, "pipefail" in result.outcome.detail) == ("85\n", 1, True)


@pytest.mark.parametrize("code", [85, 0])
async def test_nor_a_32_bit_programs(restored, code):
    flags = ("-m32", "-static", "-nostdlib", "-fno-pie", f"-DCODE={code}")
    for _ in range(3 if code else 1):
        assert (await restored("./timed | cat", NARROW, *flags)).outcome.exit_code == bool(code)


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
async def test_no_signal_fails_a_debugged_programs_call(restored):
    result = await restored("strace -o /dev/null python3 -S stats")
    assert (result.outcome, result.stderr) == (SUCCESS, "")
