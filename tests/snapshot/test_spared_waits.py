"""A wait for another thread or process does not time out because a snapshot has held both."""

import asyncio
import time

import pytest

from tidepool.drivers.snapshot.calls import Calls

PAUSE = 3.0
# Each waits for 3 s, and its partner answers only once the test lets it go on.
WAITERS = """
import multiprocessing, select, signal, socket, struct, threading
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
event, semaphore, (ours, theirs) = threading.Event(), multiprocessing.Semaphore(0), socket.socketpair()
ours.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("2q", 3, 0))
poll, epoll = select.poll(), select.epoll()
poll.register(ours, select.POLLIN), epoll.register(ours, select.EPOLLIN)
waits = {
    "futex": lambda: event.wait(3), "wall": lambda: semaphore.acquire(timeout=3),
    "poll": lambda: poll.poll(3000), "epoll": lambda: epoll.poll(3),
    "select": lambda: select.select([ours], [], [], 3)[0], "recv": lambda: ours.recv(1, socket.MSG_PEEK),
    "signal": lambda: signal.sigtimedwait([signal.SIGUSR1], 3),
}
threads = [threading.Thread(target=lambda name=name: waits[name]() and waits.pop(name)) for name in waits]
for each in threads: each.start()
while any(open(f"/proc/{each.native_id}/syscall").read().startswith("run") for each in threads): pass
time.sleep(0.1); move()
event.set(), semaphore.release(), theirs.send(b"x"), os.kill(os.getpid(), signal.SIGUSR1)
for each in threads: each.join()
print(*waits)
"""


async def hold(job, seconds):
    job.sandbox.set_due(True)
    await job.sandbox.next_event()
    await job.sandbox.freeze()
    await asyncio.sleep(seconds)
    job.sandbox.set_due(False)
    await job.sandbox.resume()


@pytest.mark.parametrize("pauses", [1, 2])
async def test_no_wait_times_out_in_a_pause(start, pauses):
    job = await start(python=WAITERS)
    await job.at_move()
    for _ in range(pauses):
        await hold(job, PAUSE)
    job.go_on()
    assert (await job.finish()).stdout == "\n"


async def test_only_a_wait_by_the_wall_clock_times_out_in_a_slow_restore(start, monkeypatch):
    job = await start(python=WAITERS)
    await job.at_move()
    saved, release = await job.save(), Calls._release
    monkeypatch.setattr(Calls, "_release", lambda *each: time.sleep(PAUSE / 2) or release(*each))  # of two
    await job.restore(saved)
    job.go_on()
    assert (await job.finish()).stdout == "wall\n"


async def test_a_prolonged_wait_still_times_out_and_still_hears_signals(start):
    program = """import signal, threading
signal.signal(signal.SIGUSR1, lambda *_: os._exit(7))
if not (child := os.fork()): threading.Event().wait(3); os._exit(0)
(waiter := threading.Thread(target=lambda: print(threading.Event().wait(3)))).start()
time.sleep(0.1); move(); os.kill(child, signal.SIGUSR1); waiter.join(); print(os.wait()[1] >> 8)
"""
    job = await start(python=program)
    await job.at_move()
    await hold(job, PAUSE)
    job.go_on()
    assert (await job.finish()).stdout == "False\n7\n"


@pytest.mark.parametrize("sleep", ["time.sleep(7)", "ctypes.CDLL(None).usleep(7_000_000)"])
async def test_a_timeout_still_comes_before_the_end_of_a_longer_sleep(start, sleep):
    program = f"""import ctypes, threading
done = threading.Event()
threading.Thread(target=lambda: print(done.wait(4))).start()
threading.Thread(target=lambda: ({sleep}, done.set())).start()
time.sleep(0.1); move()
"""
    job = await start(python=program)
    await job.at_move()
    await hold(job, 4)
    job.go_on()
    assert (await job.finish()).stdout == "False\n"


OTHER_WAITERS = """import ctypes, threading
call, (lock, word) = ctypes.CDLL(None, use_errno=True).syscall, map(ctypes.c_int, (os.getpid(), 0))
def later(clock): return (ctypes.c_long * 2)(*divmod(time.clock_gettime_ns(clock) + 3 * 10**9, 10**9))
words = (ctypes.c_long * 3)(0, ctypes.addressof(word), 2)
calls = [(202, ctypes.byref(lock), 6, 0, later(0)), (449, words, 1, 0, later(1), 1)]
def wait(*its): os.write(1, b"timed out" * (call(*its) < 0 and ctypes.get_errno() == 110))
for each in calls: threading.Thread(target=wait, args=each).start()
time.sleep(0.1); move()
word.value = 1; call(202, ctypes.byref(word), 1, 1); call(202, ctypes.byref(lock), 7)
"""


async def test_nor_does_a_lock_that_passes_on_priority_or_a_wait_for_several_futexes(start):
    job = await start(python=OTHER_WAITERS)
    await job.at_move()
    await hold(job, PAUSE)
    job.go_on()
    result = await job.finish()
    assert (result.outcome.exit_code, result.stdout, result.stderr) == (0, "", "")
