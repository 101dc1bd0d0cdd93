"""Jobs that went wrong, or unsaved, while a restore started the command again. Each is named for its bug."""

# ruff: noqa: E501
import subprocess

import pytest

from tests.snapshot.conftest import PRELUDE
from tidepool.drivers.interface import Declined
from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)
MOVE = "touch waiting; while [ -e waiting ]; do sleep 0.01; done"
OFFER = 'cat "$TIDEPOOL_SAFE_POINT"'
ROUND = "set -o pipefail; echo >>rounds; n=$(wc -l <rounds); "
STEP = "sh -c 'sleep 0.3; [ -e $0 ] || { touch $0; exit 85; }; echo $0 $1'"
OLD_KEYS = {"restart_files": ("state", "latest/state"), "checkpoint_signal": "SIGTERM"}

SCRIPTS = {
    "204 leaves with 0 if asked": (
        f"for n in 1 2; do [ -e $TIDEPOOL_DUE -o -L /run/tidepool/due ] && exit; echo $n; {MOVE}; done",
        "1 2",
    ),
    "209 wrapper exits with 85": (
        f"{ROUND}python3 -c 'from tidepool import guest; guest.save_in_background(print)'; {MOVE}; echo $n; [ $n = 2 ] || exit 85",
        "1 2",
    ),
    "213 new file": (f"(echo 1; {MOVE}; echo 2; touch done) >log; [ -e done ] || exit 85; cat log", "1 2"),
    "219 half a set": (f"echo 1 >state; {MOVE}; echo 1 >other; cat state other", "1 1"),
    "220 Perl's buffer": (
        """env -i perl -e 'print "line\\n"; open F, ">state"; close F; open F, ">waiting"; 1 while -e "waiting"'""",
        "line",
    ),
    "221 renamed while open": (f"(echo 1; mv new state; {MOVE}; echo 2) >new; cat state", "1 2"),
    "222 other arguments": (
        f"export TIDEPOOL_OWN_85=1; {STEP} a || {{ {MOVE}; {STEP} a --resume; }}",
        "a --resume",
    ),
    "222 started again": (f"until {STEP} a; do :; done; {MOVE}; until {STEP} b; do :; done", "a b"),
    "222 loop over cases": (
        f"{MOVE}; code=0; for case in a b; do {STEP} $case || code=$?; done; exit $code",
        "a b",
    ),
    "228 new file": (f"(echo 1; {OFFER}; {MOVE}; echo 2) >log; cat log", "1 2"),
    "228 leaves with 0 on its signal": (f"trap 'exit 0' TERM; echo 1; {MOVE}; echo 2", "1 2"),
    "827 rightly empty": (
        f"{ROUND}([ $n = 2 ] || echo $n; {MOVE}) >log; [ $n = 2 ] || exit 85; wc -c <log",
        "0",
    ),
    "975 tee in the background": (
        f"{ROUND}trap : TERM; (echo $n; touch made; {MOVE}) | tee log & wait; [ $n = 2 ] || exit 85; cat log",
        "1 2 2",
    ),
    "997 tee": (f"(echo saved; {MOVE}; echo restored) | tee log; wc -l <log", "saved restored 2"),
    "1045 heading": (f"echo head >log; (echo 1; {MOVE}; echo 2) >>log; cat log", "head 1 2"),
    "1051 grep": (f"(echo WARNING; {OFFER}; {MOVE}) | grep --line-buffered WARN", "WARNING"),
    "1055 silent tee": (
        f"{ROUND}([ $n != 1 ] || echo problem; {MOVE}) | tee log; [ $n = 2 ] || exit 85; wc -c <log",
        "problem 0",
    ),
    "1067 link": (f"mkdir run; ln -s run latest; echo 1 >latest/state; {MOVE}; cat run/state", "1"),
    "1100 removed logs": (
        f"for n in 1 2; do (echo $n; {MOVE}; echo $n) >>log; cat log; rm log; done",
        "1 1 2 2",
    ),
    "1164 own PATH": (f"PATH=/usr/bin; (echo 1; {OFFER}; {MOVE}; echo 2) | tee log; cat log", "1 2 1 2"),
    "2401 leaves with 85 if asked": (
        f"set -o pipefail; for n in 1 2; do [ -e $TIDEPOOL_DUE ] && exit 85; echo $n; {MOVE}; done | tee log; cat log",
        "1 2 1 2",
    ),
}
PROGRAMS = {
    "210 plain safe point first": (
        "for step in (1, 2): print(step, file=open('log', 'a')); guest.safe_point(); move(); guest.save_in_background(print)\n"
        "print(open('log').read())",
        "1 2",
    ),
    "214 own log": (
        "with open('log', 'w', 1) as log: print(1, file=log); move(); print(2, file=log)\nprint(open('log').read())",
        "1 2",
    ),
    "217 long first step": (
        "def slow(): print('('); move(); print(')')\n"
        "(worker := threading.Thread(target=slow)).start()\n"
        "while worker.is_alive(): guest.safe_point(); time.sleep(0.01)",
        "( )",
    ),
    "218 brief commands under a timer": (
        "move(); signal.signal(14, lambda *_: None); signal.setitimer(0, 1e-4, 1e-4)\n"
        "for _ in range(100): os.system('true'); [os.close(os.open('log', os.O_CREAT | os.O_WRONLY)) for _ in range(10)]\n"
        "signal.setitimer(0, 0); print('done')",
        "done",
    ),
    "810 message in flight": (
        "ours, theirs = multiprocessing.Pipe()\n"
        "if not os.fork(): theirs.send('message'); guest.safe_point(); os._exit(0)\n"
        "os.wait(); move(); print(ours.recv())",
        "message",
    ),
    "832 blocked in mid-step": (
        "file = open('state', 'w+b', 0); file.write(b'00'); view = mmap.mmap(file.fileno(), 2); go = threading.Event()\n"
        "def step(): view[0] += 1; go.wait(); view[1] += 1\n"
        "(worker := threading.Thread(target=step)).start(); guest.safe_point(); move(); go.set(); worker.join(); print(view[:].decode())",
        "11",
    ),
    "840 a worker's buffer": (
        "if os.fork(): guest.safe_point(); os.wait()\nelse: print('row'); move()",
        "row",
    ),
    "972 write by descriptor": (
        "(progress := open('progress', 'w+', 1)).write('saved ....\\n')\n"
        "def write(_=None): os.pwrite(progress.fileno(), b'done', 6)\n"
        "guest.save_in_background(write); move(); write(); print(open('progress').read())",
        "saved done",
    ),
    "974 whole lines": (
        "def writes(): return int(open('/proc/self/io').read().split('syscw:')[1].split()[0])\n"
        "move(); before = writes(); print('case', 1, flush=True); print(writes() - before)",
        "case 1 1",
    ),
    "1048 driver with a timeout": (
        f"guest.safe_point(); print('stage'); subprocess.run('{OFFER}; {MOVE}', shell=True, timeout=600); print('done')",
        "stage done",
    ),
    "1050 relay": (
        "(taken, given), real = os.pipe(), os.dup(1); os.dup2(given, 1)\n"
        "def relay(): data = os.read(taken, 99); move(); os.write(real, data)\n"
        "threading.Thread(target=relay).start(); print(1, 2, 3); guest.safe_point()",
        "1 2 3",
    ),
}
IMPORTS = "import mmap, multiprocessing, signal, subprocess, threading\nfrom tidepool import guest\n"
NARROW = r"""
static long call(long number, long a, long b, long c) {
    __asm__ volatile("int $0x80" : "+a"(number) : "b"(a), "c"(b), "d"(c) : "memory");
    return number;
}
void _start(void) {
    long file = call(5, (long)"state", 0101, 0644);
    call(4, file, (long)"1", 1), call(6, file, 0, 0), call(6, call(5, (long)"waiting", 0101, 0644), 0, 0);
    while (!call(33, (long)"waiting", 0, 0)) {}
    call(1, 0, 0, 0);
}
"""


async def words_of(job):
    while await job.at_move():
        await job.restore(await job.save())
        job.go_on()
    result = await job.finish()
    assert (result.outcome, result.stderr, job.saves > 0) == (SUCCESS, "", True)
    return " ".join(result.stdout.split())


@pytest.mark.parametrize("case", SCRIPTS)
async def test_a_script_gives_what_it_does_anywhere(start, case):
    assert await words_of(await start(SCRIPTS[case][0], **OLD_KEYS)) == SCRIPTS[case][1]


@pytest.mark.parametrize("case", PROGRAMS)
async def test_so_does_a_program(start, case):
    assert await words_of(await start(python=IMPORTS + PROGRAMS[case][0], **OLD_KEYS)) == PROGRAMS[case][1]


async def test_1052_half_a_line_is_saved_of_a_python_without_the_jobs_variables(start):
    source = PRELUDE + "print(end='half '); open('state', 'w').write('1'); move(); print('line')"
    assert await words_of(await start(["env", "-i", "python3", "-c", source], **OLD_KEYS)) == "half line"


async def test_841_signals_do_not_cut_a_long_print_short(start):
    source = PRELUDE + (
        "import signal; move(); signal.signal(14, lambda *_: 0); signal.setitimer(0, 1e-4, 1e-4)\n"
        "print(5_000_000 * 'x'); signal.setitimer(0, 0)"
    )
    assert len(await words_of(await start(["python3", "-S", "-c", source], **OLD_KEYS))) == 5_000_000


@pytest.mark.xfail(strict=True, raises=Declined, reason="bug 221: the engine saves no 32-bit program")
async def test_221_a_32_bit_program_is_saved(start, tmp_path):
    build = ["gcc", "-m32", "-static", "-nostdlib", "-fno-pie", "-xc", "-", "-o", tmp_path / "save"]
    subprocess.run(build, input=NARROW.encode(), check=True)
    job = await start("./save; cat state", inputs={"save": (tmp_path / "save").read_bytes()}, **OLD_KEYS)
    assert await words_of(job) == "1"
