"""A thread that waits in a FIFO's `open` through a snapshot still waits at that very FIFO."""

import asyncio
import os
import time
from contextlib import suppress

import pytest

from tidepool.drivers.interface import Declined
from tidepool.drivers.snapshot import fifo_knocks
from tidepool.drivers.snapshot.calls import Calls
from tidepool.model.job import Cause

CHANGES = {
    "moved": ("mv d/a b", "b"),
    "replaced": ("mv d/a b; mkfifo d/a", "b"),
    "in a folder that moved": ("mv d e", "e/a"),
    "only given another mode": ("chmod 600 d/a", "d/a"),
}
AT_FIFO = """move() { touch waiting; while [ -e waiting ]; do sleep 0.01; done; }
mkdir d; mkfifo d/a other; %s & until grep -qE 'partner|fifo' /proc/$!/wchan; do :; done; sleep 0.2
"""


async def through_moves(job):
    while await job.at_move():
        await job.save()
        await job.restore(await job.save())
        job.go_on()
    return (await job.finish()).stdout


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("waiter, partner", [("seq 3 >d/a", "cat c"), ("cat d/a", "sh -c 'seq 3 >c'")])
async def test_an_open_still_waits_for_its_own_fifo(start, change, waiter, partner):
    first, path = CHANGES[change]
    script = f"{first}; move; sleep 0.2; mv {path} c; move; timeout 20 {partner} && wait"
    assert await through_moves(await start(AT_FIFO % waiter + script)) == "1\n2\n3\n"


async def test_a_child_of_the_agent_with_a_copy_of_its_descriptors_declines_nothing(start, monkeypatch):
    copies, holds, interrupt = [], fifo_knocks._holds_content, fifo_knocks.Knocks._interrupt

    def once_it_has_executed(*arguments):
        os.close(copies.pop())
        interrupt(*arguments)

    monkeypatch.setattr(fifo_knocks, "_holds_content", lambda it: copies.append(os.dup(it)) or holds(it))
    monkeypatch.setattr(fifo_knocks.Knocks, "_interrupt", once_it_has_executed)
    job = await start(AT_FIFO % "cat d/a" + "mv d/a c; move; seq 3 >c; wait")
    assert await job.at_move()
    await job.save()
    job.go_on()
    assert ((await job.finish()).stdout, copies) == ("1\n2\n3\n", [])


async def test_two_may_wait_at_one_fifo_under_two_names(start):
    waiters = "sleep 0.1; ln d/a c; sleep 0.1; echo 1 >c & sleep 0.3; echo 1 >d/a"
    assert (
        await through_moves(await start(AT_FIFO % waiters + "move; exec 3<>c; wait; head -2 <&3")) == "1\n1\n"
    )


async def test_a_fifo_that_has_taken_the_name_is_not_opened_instead(start):
    script = "rm d/a other; mkfifo d/a; move; timeout 0.5 cat d/a; kill $!; wait $!; echo $?"
    assert await through_moves(await start(AT_FIFO % "seq 3 >d/a" + script)) == "143\n"


@pytest.mark.parametrize("between", ["time.sleep(0.02)", "sum(range(10**6))"])
async def test_a_fifos_reader_is_back_before_anyone_can_look(moved, monkeypatch, between):
    def slowly(calls, *rest, usual=Calls._let_go_of):
        usual(calls, *rest)
        time.sleep(0.1)

    monkeypatch.setattr(Calls, "_let_go_of", slowly)
    program = f"""
os.mkfifo("fifo")
if not (reader := os.fork()): os.open("fifo", os.O_RDONLY); os._exit(0)
time.sleep(0.3)
def is_waiting(): return open(f"/proc/{{reader}}/wchan").read() in ("wait_for_partner", "fifo_open")
while not is_waiting(): pass
open("waiting", "w").close()
missed = 0
while os.access("waiting", os.F_OK):
    missed += not is_waiting() and not is_waiting()
    {between}
print(missed); os.open("fifo", os.O_WRONLY); os.wait()
"""
    assert await moved(program) == "0\n"


AT_ONCE = """
import threading
def waiter(path, flags):
    if not (child := os.fork()):
        os._exit(0 if os.path.samestat(os.fstat(os.open(path, flags)), os.stat("first")) else 1)
    while open(f"/proc/{child}/wchan").read() not in ("wait_for_partner", "fifo_open"): pass
    return child
def waits(child): return not os.waitpid(child, os.WNOHANG)[0]
os.mkdir("d"), os.mkdir("e"), os.mkfifo("d/a"), os.mkfifo("e/a")
"""
SWAPS = {
    "replaced": 'os.rename("d/a", "first"), os.mkfifo("d/a")',
    "by an older one": 'os.rename("d/a", "first"), os.rename("e/a", "d/a")',
    "with its folder": 'os.rename("d", "f"), os.rename("e", "d"), os.symlink("f/a", "first")',
    "deleted": 'os.unlink("d/a"), os.mkfifo("d/a")',
    "deleted, and an older one moved": 'os.unlink("d/a"), os.rename("e/a", "d/a")',
}


@pytest.mark.parametrize("swap", SWAPS)
@pytest.mark.parametrize("flags", ["os.O_RDONLY", "os.O_WRONLY"])
async def test_nor_is_one_in_use_that_took_it_at_once(start, swap, flags):
    program = f"""{AT_ONCE}child = waiter("d/a", {flags}); {SWAPS[swap]}
os.open("d/a", os.O_RDWR); move(); time.sleep(0.2); print(waits(child))
if os.path.exists("first"): os.open("first", os.O_RDWR); assert not os.wait()[1]
else: os.kill(child, 9); os.wait()"""
    assert await through_moves(await start(python=program)) == "True\n"


async def test_readers_of_several_fifos_that_changed_places_each_keep_their_own(start):
    script = "(cat other; echo other) & sleep 0.3; mv other x; mv d/a other; mv x d/a; move; "
    script += "echo 1 >d/a; wait $!; echo 2 >other; wait"
    assert await through_moves(await start(AT_FIFO % "cat d/a" + script)) == "1\nother\n2\n"


async def test_so_do_writers_of_several_that_did_not(start):
    script = (
        "seq 2 >other & seq 1 >other & sleep 0.3; move; cat d/a; exec 3<>other; wait; head -3 <&3 | wc -l"
    )
    assert await through_moves(await start(AT_FIFO % "seq 3 >d/a" + script)) == "1\n2\n3\n3\n"


async def test_one_may_wait_through_a_descriptor(start):
    program = f"""{AT_ONCE}os.link("d/a", "first")
child = waiter(f"/dev/fd/{{os.open('d/a', os.O_NONBLOCK)}}", 0)
move(); print(waits(child)); os.open("first", os.O_RDWR); assert not os.wait()[1]"""
    assert await through_moves(await start(python=program)) == "True\n"


@pytest.mark.parametrize(
    "reason, step",
    [
        ("several", 'os.rename("d/a", "first"); waiter("first", 1)'),
        (
            "watches",
            'os.link("d/a", "first"); c = ctypes.CDLL(None); c.inotify_add_watch(c.inotify_init(), b"d", 8)',
        ),
    ],
)
async def test_a_wait_that_cannot_be_looked_into_declines_and_goes_on(start, reason, step):
    program = f"""import ctypes{AT_ONCE}child = waiter("d/a", 1); {step}
move(); print(waits(child)); os.open("first", os.O_RDWR); assert not os.wait()[1]"""
    job = await start(python=program)
    assert await job.at_move()
    with pytest.raises(Declined, match=f"FIFO.*{reason}"):
        await job.save()
    job.go_on()
    result = await job.finish()
    assert (result.stdout, result.outcome.cause) == ("True\n", Cause.EXITED)


async def test_a_writer_that_is_let_through_sends_the_job_back(start):
    program = f'{AT_ONCE}waiter("d/a", 1); os.unlink("d/a"); os.mkfifo("d/a"); waiter("d/a", 1); move()'
    job = await start(python=program)
    assert await job.at_move()
    await job.save()
    assert (await job.finish()).outcome.cause is Cause.LOST


async def test_a_waiter_that_is_always_awake_never_gets_another_fifo(start):
    """Its child keeps waking it, and leaves it little of their one core."""
    program = f"""{AT_ONCE}os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
if not (child := os.fork()):
    while open(f"/proc/{{os.getppid()}}/wchan").read() not in ("wait_for_partner", "fifo_open"): pass
    {SWAPS["replaced"]}; os.open("d/a", os.O_RDWR); open("waiting", "w").close()
    while os.path.exists("waiting"): os.close(os.open("first", os.O_NONBLOCK))
    os.open("first", os.O_RDWR); os._exit(0)
os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
print(os.path.samestat(os.fstat(os.open("d/a", 0)), os.stat("first"))); os.wait()"""
    job = await start(python=program)
    assert await job.at_move()
    with suppress(Declined):
        await job.save()
    job.go_on()
    result = await job.finish()
    assert (result.outcome.cause, result.stdout) in [(Cause.LOST, ""), (Cause.EXITED, "True\n")]


async def test_a_fifo_that_moves_as_the_snapshot_begins_is_followed(start, monkeypatch):
    def late(calls, usual=Calls.before_dump):
        usual(calls)
        job.go_on()
        time.sleep(1)

    monkeypatch.setattr(Calls, "before_dump", late)
    program = f"""{AT_ONCE}move(); child = waiter("d/a", 1); {SWAPS["replaced"]}; os.open("d/a", os.O_RDWR)
time.sleep(3); os.open("first", os.O_RDWR); print(os.wait()[1])"""
    job = await start(python=program)
    assert await job.at_move()
    await job.save()
    assert (await job.finish()).stdout == "0\n"


@pytest.mark.parametrize("pair", ["echo $i >p & cat p", "cat p & echo $i >p"])
async def test_a_loop_of_new_fifos_is_saved(start, pair):
    """A snapshot that falls into an `open` sends it back, as one or two in a hundred do."""
    loop = f"while [ -e waiting ]; do rm -f p; mkfifo p; i=$((i+1)); {pair}; wait; done"
    job = await start(f"touch waiting first; while [ -e first ]; do sleep 0.01; done; {loop}")
    assert await job.at_move()
    last, sent_back = await job.save(), 0
    for number in range(12):
        (job.work / "first").unlink(missing_ok=True)
        await asyncio.sleep(0.2 if number in (0, 11) else 0)
        if saved := await job.save():
            last = saved
        else:
            assert "wait to open a FIFO" in (await job.finish()).outcome.detail
            sent_back += 1
        if number == 10 or not saved:
            await job.restore(last)
    assert sent_back <= 4
    job.go_on()
    lines = (await job.finish()).stdout.split()
    assert lines and lines == [str(each + 1) for each in range(len(lines))]


LEFT_BEHIND = {
    "a reader": ("os.close(w)", "cat d/a", "os.close(r)", "open('first', 'w').write('new')"),
    "a writer": ("os.close(r)", "printf new >d/a", "os.close(w)", "print(end=open('first').read())"),
}


@pytest.mark.parametrize("naming", ["link", "rename"])
@pytest.mark.parametrize("waiter", LEFT_BEHIND)
async def test_data_that_only_a_wait_keeps_in_its_fifo_is_not_lost(start, waiter, naming):
    before, command, after, partner = LEFT_BEHIND[waiter]
    program = f"""{AT_ONCE}r, w = os.open("d/a", os.O_NONBLOCK), os.open("d/a", 1); os.write(w, b"old")
{before}
child = os.spawnlp(os.P_NOWAIT, "bash", "bash", "-c", {command!r})
while open(f"/proc/{{child}}/wchan").read() not in ("wait_for_partner", "fifo_open"): pass
{after}; os.{naming}("d/a", "first"); move(); {partner}; os.wait(); move()"""
    job = await start(python=program)
    assert await job.at_move()
    for _ in range(3):
        with pytest.raises(Declined, match=r"FIFO.*unread"):
            await job.save()
    job.go_on()
    assert await through_moves(job) == "oldnew"


async def test_a_reader_at_a_moved_fifo_is_there_while_the_job_runs(start, monkeypatch):
    def late(calls, usual=Calls.before_dump):
        usual(calls)
        job.go_on()
        time.sleep(1)

    program = f"""{AT_ONCE}waiter("d/a", 0); {SWAPS["replaced"]}; move()
os.open("first", os.O_WRONLY | os.O_NONBLOCK); print(os.wait()[1]); time.sleep(2)"""
    job = await start(python=program)
    assert await job.at_move()
    await job.save()
    monkeypatch.setattr(Calls, "before_dump", late)
    await job.save()
    assert (await job.finish()).stdout == "0\n"


async def test_nor_does_one_that_is_always_awake_and_as_young_as_the_snapshot(start):
    """It begins once process 1 has started the engine, which takes a pid."""
    program = f"""{AT_ONCE}os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
if not os.fork():
    while open(f"/proc/{{os.getppid()}}/wchan").read() not in ("wait_for_partner", "fifo_open"):
        time.sleep(0.001)
    {SWAPS["replaced"]}; os.open("d/a", os.O_RDWR)
    while os.path.exists("waiting"): os.close(os.open("first", os.O_NONBLOCK))
    os.open("first", os.O_RDWR); os._exit(0)
def last_pid(): return open("/proc/loadavg").read().split()[-1]
before = last_pid(); open("waiting", "w").close()
while last_pid() == before and os.path.exists("waiting"): pass
os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
print(os.path.samestat(os.fstat(os.open("d/a", 0)), os.stat("first"))); os.wait()"""
    for _ in range(3):
        job = await start(python=program)
        assert await job.at_move()
        with suppress(Declined):
            await job.save()
        job.go_on()
        result = await job.finish()
        assert (result.outcome.cause, result.stdout) in [(Cause.LOST, ""), (Cause.EXITED, "True\n")]


async def test_a_stopped_waiter_is_saved(start):
    script = "kill -STOP $!; sleep 0.2; move; kill -CONT $!; seq 3 >d/a; wait"
    assert await through_moves(await start(AT_FIFO % "cat d/a" + script)) == "1\n2\n3\n"
