"""Output on its way between a job's own processes is in the checkpoint, or there is no checkpoint."""

import asyncio
import contextlib
import gzip
import shutil

import pytest

from tidepool.host.runtime.interface import SafePoint
from tidepool.host.runtime.safe_points import Declined
from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)
FILES = {
    "count": """#!/usr/bin/python3
from tidepool import guest
for step in range(1, 10**6):
    print(step)
    if step % 5 == 0:
        guest.safe_point()
""",
    "forward": """#!/usr/bin/python3
import os, pty, socket, subprocess, sys, time, tty
ends = {"pipe": os.pipe, "pty": pty.openpty, "socket": lambda: [end.detach() for end in socket.socketpair()]}
ours, theirs = ends[sys.argv[1]]()
if sys.argv[1] == "pty":
    tty.setraw(theirs)
subprocess.Popen("./count", stdout=theirs)
os.close(theirs)
while data := os.read(ours, 3):
    time.sleep(0.002)
    os.write(1, data)
""",
}
SLOW = 'while read -r line; do sleep 0.01; echo "$line"; done'
PASSED_ON = {
    "tee": "./count | tee log",
    "a slow loop": f"./count | {SLOW}",
    "a loop that runs commands on each line": "./count | while read l; do echo $(echo $l | sed s/a/b/); done",
    "a chain": f"./count 2>&1 | cat | {SLOW} | tee -a log | grep --line-buffered -v x",
    "process substitution": f"exec > >({SLOW} | tee log) 2>&1; ./count; true",
    "a loop that reads a substitution": f"{SLOW} < <(./count)",
    "a FIFO": f"mkfifo /tmp/f; ({SLOW}) </tmp/f & ./count >/tmp/f",
    "a FIFO named as an argument": f"mkfifo /tmp/f; cat /tmp/f | {SLOW} & ./count >/tmp/f",
    "a wrapped filter": f"./count | timeout 600 sh -c '{SLOW}'",
    "input from a full pipe": f"yes | gzip | zcat | grep y | ./count | {SLOW}",
    "input from a substitution": "./count < <(yes | sed s/y/n/)",
    **{f"a vouched {way}": f"TIDEPOOL_UNBUFFERED=1 ./forward {way}" for way in ("pipe", "pty", "socket")},
}
KEPT_BACK = {
    "grep": "./count | grep -v x",
    "grep that counts": "./count | grep --line-buffered -n .",
    "gzip": "./count | gzip >log.gz",
    "sed": "./count | tee log | sed s/a/b/",
    "awk": "./count | awk '{ print }'",
    "sort": "./count 2> >(sort >errors)",
    "cat": "./count | cat -n",
    "gzip beside": "exec 4> >(gzip >log.gz); ./count",
    "sed on a FIFO": "mkfifo /tmp/f; sed s/a/b/ /tmp/f & ./count >/tmp/f",
    "bash that collects": 'lines=$(./count); echo "$lines"',
    "bash that sums": "./count | { while read n; do sum=$((sum + n)); done; echo $sum; }",
    **{f"python3 on a {way}": f"./forward {way}" for way in ("pipe", "pty", "socket")},
}


@pytest.fixture
def bash(start, tmp_path):
    (work := tmp_path / "inputs").mkdir()
    for name, text in FILES.items():
        (work / name).write_text(text)
        (work / name).chmod(0o755)
    return lambda script: start(["bash", "-c", script], work=work)


def lines(count):
    return "".join(f"{step}\n" for step in range(1, count + 1))


@pytest.mark.parametrize("way", PASSED_ON)
async def test_a_checkpoint_covers_every_line_before_its_safe_point(bash, way):
    job = await bash(PASSED_ON[way])
    for count in (5, 10, 15):
        await job.reach_safe_point()
        assert (await job.sandbox.freeze()).stdout == len(lines(count))
        assert job.stdout == lines(count)
        if "tee " in PASSED_ON[way]:
            assert (job.work / "log").read_text() == lines(count)
        await job.sandbox.resume()


@pytest.mark.parametrize("way", KEPT_BACK)
async def test_a_safe_point_is_declined_while_a_filter_may_keep_output_back(bash, way):
    job = await bash(KEPT_BACK[way])
    for _ in range(2):
        await job.reach_safe_point()
        with pytest.raises(Declined, match=f"through {way.split()[0]}, which may keep some back"):
            await job.sandbox.freeze()
        await job.sandbox.resume()


async def test_a_filter_that_is_stuck_costs_the_job_one_long_wait(bash):
    job = await bash("./count | sleep 600")
    for _ in range(5):
        await job.reach_safe_point()
        with pytest.raises(Declined, match="through sleep, which is not waiting for more"):
            await job.sandbox.freeze()
        await job.sandbox.resume()


@pytest.mark.parametrize(
    "script",
    [
        "exec ./count >log",
        "./count >log; cat log",
        "./count 2>log >&2",
        "(echo warning >&2; exec ./count) 2>log",
        "./count | cat >log",
        "./count | /usr/bin/tee log",
        "./count | tee log | cat",
        # A shell moves its stdout aside for as long as a redirection lasts, as at each `printf x >&7`.
        "exec >log; echo 1; { printf x >&7; read _ <&7; } >/dev/null",
        "exec >log; echo 1; sh -c 'cat $TIDEPOOL_SAFE_POINT >/dev/null; true'",
    ],
)
async def test_a_safe_point_is_declined_if_a_restore_would_empty_the_file_with_the_output(bash, script):
    job = await bash(script)
    await job.reach_safe_point()
    with pytest.raises(Declined, match="'log', which the command would empty"):
        await job.sandbox.freeze()


async def test_what_collects_a_shells_output_is_seen_while_its_stdout_is_moved_aside(bash):
    job = await bash('all=$(echo 1; { printf x >&7; read _ <&7; } >/dev/null; echo 2); echo "$all"')
    await job.reach_safe_point()
    with pytest.raises(Declined, match="may keep some back"):
        await job.sandbox.freeze()


async def test_output_that_is_appended_to_a_file_is_saved(bash):
    job = await bash("./count >>log 2>errors")
    await job.reach_safe_point()
    assert await job.sandbox.freeze()


async def test_within_one_instance_tee_does_what_the_real_one_does(bash):
    steps = (
        "mkdir d; echo old >a; echo 1 | $T a d/'b c' /dev/stderr >(cat >/dev/null); echo 2 | $T -a a; "
        "echo 3 | $T -i d/'b c'; echo 4 | $T no/x d e; echo $?; yes | $T /dev/null | head -1; "
        "echo ${PIPESTATUS[1]}; cat a d/* e; ls -A . d; rm -r a d e"
    )
    said = []
    for tee in ("tee", "/usr/bin/tee"):
        job = await bash(f"T={tee}; {steps}")
        assert await job.finish() == SUCCESS
        said.append((job.stdout, job.launch.stderr.read_text()))
    assert said[0] == said[1]


LATE = {
    "a slow loop": f"exec > >({SLOW}); seq 40",
    "a filter that writes only at the end": f"exec > >(sort -n | {SLOW}); seq 40",
    "a daemon that holds the pipe open": "exec > >(sort -n); sleep 600 & while :; do :; done & seq 40",
    "a FIFO": "mkfifo /tmp/f; (sort -n /tmp/f >/tmp/sorted; cat /tmp/sorted) & seq 40 >/tmp/f",
}


@pytest.mark.parametrize("code", [0, 85])
@pytest.mark.parametrize("way", LATE)
async def test_an_exit_does_not_cut_off_output_that_is_on_its_way(bash, way, code):
    job = await bash(f"{LATE[way]}; exit {code}")
    assert await job.sandbox.next_event() == (SafePoint(exited=True) if code else SUCCESS)
    assert job.stdout == lines(40)


async def test_a_compressed_log_is_whole_after_each_exit_85(bash):
    job = await bash("exec > >(gzip >>log.gz); seq 20000; [ -e again ] && exit; touch again; exit 85")
    assert await job.finish() == SUCCESS
    assert gzip.decompress((job.work / "log.gz").read_bytes()).decode() == 2 * lines(20000)


async def test_a_job_can_be_killed_while_its_filters_finish(bash):
    job = await bash("exec > >(touch started; exec sleep 600); echo unread")
    while not (job.work / "started").exists():
        await asyncio.sleep(0.01)
    await job.sandbox.kill()
    assert (await job.finish()).cause is Cause.LOST


OWN_RELAY = """
import os, pty, select, sys, threading, time, tty
from tidepool import guest
(taken, given), real = pty.openpty() if "pty" in sys.argv else os.pipe(), os.dup(1)
if "pty" in sys.argv: tty.setraw(given)
def relay():
    while "select" not in sys.argv or select.select([taken], [], [], 600):
        data = os.read(taken, 2); time.sleep(0.1); os.write(real, data)
threading.Thread(target=relay, daemon=True).start()
os.dup2(given, 1)
print("1\\n2\\n3"); guest.safe_point()
"""


@pytest.mark.parametrize("way", ["pipe", "pty", "select"])
async def test_output_that_a_thread_of_its_own_passes_on_is_awaited(start, way):
    job = await start(["python3", "-c", OWN_RELAY, way])
    await job.reach_safe_point()
    assert (await job.sandbox.freeze()).stdout == len("1\n2\n3\n")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 1051: that it has matched is in its memory"
)
async def test_grep_succeeds_after_a_restore_if_it_had_matched_before(start, tmp_path):
    script = "([ -e said ] || echo WARNING; touch said; cat $TIDEPOOL_SAFE_POINT) | grep --line-buffered WARN"
    job = await start(script)
    await job.reach_safe_point()
    await job.sandbox.freeze()
    job = await start(script, work=shutil.copytree(job.work, tmp_path / "saved"), checkpoint=1)
    assert await job.finish() == SUCCESS


async def test_a_relay_is_awaited_beside_an_idle_event_loop(start):
    loop = "import asyncio, threading\nthreading.Thread(target=asyncio.new_event_loop().run_forever).start()"
    job = await start(["python3", "-c", loop + OWN_RELAY])
    await job.reach_safe_point()
    assert (await job.sandbox.freeze()).stdout == len("1\n2\n3\n")


@pytest.mark.parametrize("work", ["threading.Event().wait", "lambda: time.sleep(600)"])
async def test_a_job_is_saved_whose_own_pipe_is_empty_and_has_no_relay(start, work):
    source = f"""import os, threading, time
from tidepool import guest
taken, given = os.pipe(); os.dup2(given, 2)
threading.Thread(target={work}, daemon=True).start(); guest.safe_point()"""
    job = await start(["python3", "-c", source])
    await job.reach_safe_point()
    assert await job.sandbox.freeze()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1050: a relay that polls is not known")
async def test_a_relay_that_polls_is_awaited_however_long_it_keeps_a_line(start):
    source = OWN_RELAY.replace("2); time.sleep(0.1)", "99); time.sleep(600)").replace("print(", "print(end=")
    job = await start(["python3", "-c", source, "select"])
    await job.reach_safe_point()
    with contextlib.suppress(Declined):
        assert (await job.sandbox.freeze()).stdout


async def test_a_job_is_saved_whose_relay_has_ended(start):
    source = """import os, threading, time
from tidepool import guest
taken, given = os.pipe(); os.dup2(given, 2)
threading.Thread(target=threading.Event().wait, daemon=True).start()
(relay := threading.Thread(target=os.read, args=(taken, 1))).start(); time.sleep(0.2)
guest.safe_point(); os.write(2, b"x"); relay.join(); guest.safe_point()"""
    job, frozen = await start(["python3", "-c", source]), []
    for _ in range(2):
        await job.reach_safe_point()
        with contextlib.suppress(Declined):
            frozen.append(await job.sandbox.freeze())
        await job.sandbox.resume()
    assert len(frozen) == 2


async def test_a_relay_that_takes_over_from_one_that_has_ended_is_awaited(start):
    source = """import os, threading, time
from tidepool import guest
(taken, given), real = os.pipe(), os.dup(1); os.dup2(given, 1)
def relay(count):
    for _ in range(count):
        data = os.read(taken, 1); time.sleep(1.5 * (data == b"b")); os.write(real, data)
(first := threading.Thread(target=relay, args=(1,))).start(); time.sleep(0.2)
guest.safe_point(); os.write(1, b"a"); first.join()
threading.Thread(target=relay, args=(2,), daemon=True).start(); os.write(1, b"b"); guest.safe_point()"""
    job = await start(["python3", "-c", source])
    await job.reach_safe_point()
    assert await job.sandbox.freeze()
    await job.sandbox.resume()
    await job.reach_safe_point()
    with contextlib.suppress(Declined):
        assert (await job.sandbox.freeze()).stdout == len("ab")
