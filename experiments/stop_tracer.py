"""A lasting tracer that mends the calls which a plain SIGSTOP cuts short. See journal/bugs/202.

python -m pytest -s -p tests.snapshot.conftest experiments/stop_tracer.py
"""

import asyncio
import ctypes
import os
import signal
import threading
from contextlib import suppress
from typing import Any

import pytest

from tidepool import process_tree
from tidepool.drivers.interface import Declined
from tidepool.drivers.sandbox.freezer import ptrace
from tidepool.drivers.sandbox.freezer.mending import Mender

BIRTHS = 2 | 4 | 8
LEAKS = "echo 'int main(){}' | gcc -fsanitize=address -xc - && ./a.out"
CALLS = {
    "write": "os.write(os.popen('sleep 2; cat >/dev/null', 'w').fileno(), bytes(10**6))",
    "epoll": "libc.epoll_wait(libc.epoll_create(1), bytes(16), 1, 2000)",
    "sanitizer": f"os.system({LEAKS!r})",
    "strace": "os.system('strace -o /dev/null true')",
}


def trace(init: int) -> None:
    mender = Mender(lambda: print("cut"))
    for pid in process_tree.tree(init)[1:]:
        for thread in process_tree.threads(pid):
            ptrace.ask(ptrace.SEIZE, thread, ptrace.MARK_CALL_STOPS | BIRTHS)
    with suppress(ChildProcessError):
        while True:
            thread, status = os.waitpid(-1, ptrace.OWN_TRACEES)
            if os.WIFSTOPPED(status):
                is_stop = os.WSTOPSIG(status) == signal.SIGSTOP  # over by the time that a tracer runs again
                mender.let_go_of(thread, 0x80057F if is_stop else status)


@pytest.mark.parametrize("case", [*CALLS, "epoll saved", "epoll restored"])
async def test_it(start: Any, monkeypatch: pytest.MonkeyPatch, case: str) -> None:
    def keep(request: int, *rest: Any, ask: Any = ptrace.ask) -> Any:
        stays = request == ptrace.DETACH and threading.current_thread().name == "tracer"
        return ask(ptrace.CONTINUE if stays else request, *rest)

    monkeypatch.setattr(ptrace, "ask", keep)
    call = CALLS[case.split()[0]]
    job = await start(
        python=f"import ctypes; libc = ctypes.CDLL(None); move(); print({call}, os.system(':'))"
    )
    await job.at_move()
    if "restored" in case:
        await job.restore(await job.save())
    init = job.sandbox._init()
    threading.Thread(target=trace, args=[init], name="tracer", daemon=True).start()
    await asyncio.sleep(0.2)
    job.go_on()
    await asyncio.sleep(0.5)
    for number in (signal.SIGSTOP, signal.SIGCONT):
        for pid in process_tree.tree(init)[1:]:
            ctypes.CDLL(None).kill(pid, number)
        await asyncio.sleep(0.1)
    try:
        async with asyncio.timeout(15):
            if "saved" in case:
                await job.save()
            result = await job.finish()
            print(case, result.outcome.cause, result.stdout, result.stderr)
    except (Declined, TimeoutError) as error:
        print(case, repr(error))
