"""What every node's process needs around its role: a lock on its folder, a log, a loop and a way to stop."""

import asyncio
import ctypes
import faulthandler
import fcntl
import gc
import logging
import os
import resource
import signal
import socket
import sys
import time
from collections.abc import Callable, Coroutine, Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import chain, repeat
from pathlib import Path
from typing import Any, TypeAlias

import uvloop

from tidepool import process_tree
from tidepool.durable import make_directory
from tidepool.model.errors import UNEXPECTED, Code, TidepoolError
from tidepool.net.identity import Role
from tidepool.node.folder import Folder, Layout, writing_in
from tidepool.node.heap import COUNT_SECONDS, SERVER_GC_OBJECTS, Collector
from tidepool.node.logs import start_logging
from tidepool.node.spares import SETTLED_SECONDS

Work: TypeAlias = Coroutine[Any, Any, None]
Entry: TypeAlias = Callable[[Folder], Work]  # called before there is a loop, so it may fork

SPARES_SECONDS = 3600.0  # so that a renewed certificate has one too
THREADS_SECONDS = 10.0
REST_SECONDS = 2.0  # before a broken agent begins afresh, as in its unit
_PR_SET_PDEATHSIG = 1
_LAST_WORDS_SECONDS = 1.0

log = logging.getLogger(__name__)


class Broken(Exception):
    """An unexpected error has ended an agent's tasks, and it had not been told to stop."""


def run_node(folder: Folder, entry: Entry) -> None:
    """Runs `entry(folder)` on the main thread, with `folder.data` in place. SIGTERM or SIGINT cancels it."""
    start_logging(folder.identity)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))  # a controller has a socket a host
    if folder.identity.role is not Role.HOST:
        gc.set_threshold(SERVER_GC_OBJECTS)
    with locked(folder.path):
        make_directory(folder.data)
        log.info("Starting %s %s on %s", folder.identity.role, folder.name, folder.listen)
        try:
            uvloop.run(_until_signalled(folder, entry(folder)))
        except Broken:
            if "NOTIFY_SOCKET" in os.environ:  # systemd starts it again, and lends it rights once more
                raise
            log.exception("%s, so this agent begins afresh", UNEXPECTED)
            _begin_afresh(folder)
        log.info("Stopped")


def _begin_afresh(folder: Folder) -> None:
    """Under the same pid. Nothing of this run may go on: not its threads, and not its jobs."""
    faulthandler.cancel_dump_traceback_later()
    for pid in process_tree.children(os.getpid()):
        process_tree.send_signal(pid, signal.SIGKILL)
    time.sleep(REST_SECONDS)
    with suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
    os.execv(sys.executable, [sys.executable, "-P", "-m", "tidepool", "host", "run", str(folder.path)])


def run_in_child(work: Callable[[], Work], without: Iterable[socket.socket]) -> int:
    """Forks a server's second process, which shares the folder's lock and ends with it. Returns its pid."""
    parent = os.getpid()
    if pid := os.fork():
        return pid

    async def tended() -> None:
        _tend_loop(is_server=True)
        await work()

    try:
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        for number in (signal.SIGTERM, signal.SIGINT):  # a terminal's reaches both, and the parent decides
            signal.signal(number, signal.SIG_IGN)
        for line in without:
            line.close()
        if os.getppid() == parent:
            uvloop.run(tended())
    except BaseException:
        log.exception("The node's second process failed")
    finally:
        os._exit(1)


def end_child(pid: int) -> None:
    """It has a moment to end by itself, and if it failed, to log why."""
    deadline = time.monotonic() + _LAST_WORDS_SECONDS
    while time.monotonic() < deadline:
        if os.waitpid(pid, os.WNOHANG)[0]:
            return
        time.sleep(0.01)
    os.kill(pid, signal.SIGKILL)
    os.waitpid(pid, 0)


@contextmanager
def locked(path: Path, holder: str = "A node") -> Iterator[None]:
    """Keeps every other process out of that folder. The lock goes when its holder does."""
    with writing_in(path):
        file = Layout(path).lock.open("a")
    with file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise TidepoolError(
                Code.CONFLICT, f"{holder} is already running in {path}. Stop it first."
            ) from None
        yield


def log_unless_only_a_dropped_dial(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """uvloop calls it fatal when a dial is given up just as its handshake ends, as after a long pause."""
    is_closed = str(context.get("exception")).endswith("the handler is closed")  # `is_closing()` denies it
    if context["message"] != "Fatal error on SSL protocol" or not is_closed:
        loop.default_exception_handler(context)


def _tend_loop(*, is_server: bool) -> None:
    asyncio.get_running_loop().set_exception_handler(log_unless_only_a_dropped_dial)
    if is_server:  # an agent trims itself more often
        asyncio.get_running_loop().call_later(COUNT_SECONDS, Collector().keep_collecting)


async def _keep_spares(folder: Folder) -> None:
    for pause in chain([2 * SETTLED_SECONDS], repeat(SPARES_SECONDS)):
        try:
            await asyncio.to_thread(Layout(folder.path).spares.keep)
        except Exception:  # nothing else would notice that they are no longer kept
            log.exception("Cannot keep the spare copies of this node's keys")
        await asyncio.sleep(pause)


async def _until_signalled(folder: Folder, work: Work) -> None:
    _tend_loop(is_server=folder.identity.role is not Role.HOST)
    node, keeping = asyncio.create_task(work), asyncio.create_task(_keep_spares(folder))

    told = asyncio.Event()

    def stop() -> None:
        told.set()
        if not node.cancelling():  # a second signal must not interrupt the clean-up
            node.cancel()

    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stop)
    await asyncio.wait([node])
    keeping.cancel()
    if is_host := folder.identity.role is Role.HOST:
        # Its jobs are gone, and no thread that is left may hold up a reboot.
        faulthandler.dump_traceback_later(THREADS_SECONDS, exit=True)
    if node.cancelled() or not (error := node.exception()):
        return
    is_unexpected = isinstance(error, ExceptionGroup) and not error.subgroup(TidepoolError)
    if is_host and is_unexpected and not told.is_set():
        raise Broken from error
    raise error
