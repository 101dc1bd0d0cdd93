"""A Python job's side of checkpointing. Outside a sandbox these do nothing, so the job runs anywhere.

They work in any process or thread of a job, whatever it has inherited. This file is copied into every
sandbox, so it imports only the standard library, and keeps to Python 3.6.
"""

import io
import os
import socket
import sys
import time
from contextlib import suppress
from functools import lru_cache, partial
from pathlib import Path

TYPE_CHECKING = False  # `typing` is slow to import
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable, Iterator
    from typing import TypeVar

    _Kind = TypeVar("_Kind")

_CONTROL = "/run/tidepool"
_OFFERS, _PASSING = f"{_CONTROL}/offers", f"{_CONTROL}/passing"  # the second exists while none is wanted
_SEARCH_SHARE = 0.01  # of the time
_FORTRAN_UNITS, _LONGEST_FLUSH_SECONDS = {1: 6, 2: 0}, 2.0  # by descriptor
_LONGEST_TASK_SECONDS = 10.0
_WORK = "/work"
_LOOK = f"{_CONTROL}/looks/at"
_told: "list[str]" = []


def due() -> bool:
    """Whether the pool wants a checkpoint now."""
    return os.path.exists(os.environ.get("TIDEPOOL_DUE", f"{_CONTROL}/due"))


def safe_point() -> None:
    """Says that the working directory is consistent, and waits while any checkpoint is taken.

    Flushes this process's stdout and stderr. Flush your own files first, and bring all else to rest.
    Within a Fortran `print`, whose lines cannot be flushed, it offers nothing.
    """
    if os.access(_PASSING, os.F_OK):
        _flush(is_thorough=False)
    elif os.access(_OFFERS, os.F_OK):
        if not _flush(is_thorough=True):
            _pass_up("a safe point within a Fortran print cannot flush its lines")
            return
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(None)  # whatever default the program has set
            connection.connect(_OFFERS)
            connection.sendall(b"x")
            connection.recv(1)


def save_in_background(write: "Callable[[Path], object]", *, despite_threads: bool = False) -> bool:
    """If a checkpoint is due, moves what `write(folder)` writes into /work, offers that, and returns True.

    It is for jobs that were written for 0.4.0, where it forked. If `write` fails, the job goes on unsaved.
    """
    if not due():
        return False
    if not (despite_threads or _have_tasks_ended()):
        _pass_up("a thread is in the middle of a task")
        return False
    import tempfile
    import traceback

    with tempfile.TemporaryDirectory(prefix=".tidepool-", dir=_WORK) as folder:  # `write` may need it empty
        try:
            write(Path(folder))
        except Exception:
            traceback.print_exc()
            _pass_up("")
            return False
        _move_into(Path(folder), Path(_WORK), folder)
    safe_point()
    return True


def _have_tasks_ended() -> bool:
    """Waits a while for the threads of executors, whose tasks a restore would lose."""
    import threading
    import traceback

    until, quiet_looks = time.monotonic() + _LONGEST_TASK_SECONDS / (100 if _told else 1), 0
    while "concurrent.futures.thread" in sys.modules and quiet_looks < 2:  # one may fall between two tasks
        frames = [frame for thread, frame in sys._current_frames().items() if thread != threading.get_ident()]
        codes = [each.f_code for frame in frames for each, _ in traceback.walk_stack(frame)]
        is_busy = any(
            each.co_name == "run" and each.co_filename.endswith("futures/thread.py") for each in codes
        )
        if is_busy and time.monotonic() > until:
            return False
        quiet_looks = 0 if is_busy else quiet_looks + 1
        time.sleep(0.01)
    return True


def resumed_from() -> int:
    """The number of the saved checkpoint that this instance resumed from, 0 at first."""
    return int(os.environ.get("TIDEPOOL_CHECKPOINT", "0"))


def _flush(is_thorough: bool) -> bool:
    """False if lines are left. What stands in for the streams goes first, as it may write to them."""
    streams: list[object] = [sys.stdout, sys.stderr]
    if is_thorough:
        is_replaced = sys.stdout is not sys.__stdout__ or sys.stderr is not sys.__stderr__
        streams += [*(_Streams.on_output() if is_replaced else ()), sys.__stdout__, sys.__stderr__]
    for stream in streams:
        with suppress(ValueError):  # it is closed
            getattr(stream, "flush", int)()
    if is_thorough:
        _c_flusher()()
        return all(map(_call_briefly, _fortran_flushers(int(time.monotonic()), _due_since())))
    return True


def _call_briefly(flush: "Callable[[], object]") -> bool:
    """On a thread, as a `print` that has called back into Python holds its unit's lock."""
    from threading import Thread

    thread = Thread(target=flush, daemon=True)
    with suppress(RuntimeError):  # Python is shutting down
        thread.start()
        thread.join(_LONGEST_FLUSH_SECONDS / (20 if _told else 1))
        return not thread.is_alive()
    return False


def _pass_up(why: str) -> None:
    """The job goes on unsaved. Its look is taken back, or its end might pass for an answer to that."""
    with suppress(OSError):
        os.utime(_LOOK, (0, 1), follow_symlinks=False)
    if why and why not in _told:
        _told.append(why)
        print(f"tidepool: not saved, as {why}", file=sys.stderr)


def _due_since() -> int:
    """0 if no checkpoint is due. This does not count as a look."""
    with suppress(OSError):
        return os.lstat(f"{_CONTROL}/due").st_ctime_ns
    return 0


def _all_of(kind: "type[_Kind]") -> "list[_Kind]":
    """In one call of C, as a thread fails that finishes a tuple while a list of all objects holds it."""
    import gc
    from itertools import chain, compress, starmap

    objects: list[_Kind] = []
    fill: Iterator[_Kind] = filter(None, map(objects.extend, starmap(gc.get_objects, [()])))
    pick = compress(objects, map(partial(type.__subclasscheck__, kind), map(type, objects)))
    return list(chain(fill, pick, filter(None, starmap(objects.clear, [()]))))


@lru_cache(1)
def _fortran_flushers(second: int, due_since: int) -> "list[Callable[[], object]]":
    """For each copy of gfortran's library, which buffers for a file. The arguments renew the search."""
    with suppress(ImportError, OSError, AttributeError):
        units = [unit for at, unit in _FORTRAN_UNITS.items() if os.path.isfile(f"/proc/self/fd/{at}")]
        lines = Path("/proc/self/maps").read_bytes().splitlines() if units else []
        paths = {os.fsdecode(line.split(maxsplit=5)[-1]) for line in lines if b"/libgfortran" in line}
        if paths:
            import ctypes

            calls = [ctypes.CDLL(path, os.RTLD_NOLOAD)._gfortran_flush_i4 for path in paths]
            return [partial(call, ctypes.byref(ctypes.c_int32(unit))) for call in calls for unit in units]
    return []


class _Streams:
    """Those that the program has opened on its stdout, which are out of reach during a redirection.

    A search is slow, so there is one for each checkpoint that falls due, and otherwise only now and then.
    """

    found: "Iterable[object]" = ()
    due_since, stale_at = 0, 0.0

    @classmethod
    def on_output(cls) -> "Iterable[object]":
        began, due_since = time.monotonic(), _due_since()
        if began >= cls.stale_at or due_since not in (0, cls.due_since):
            cls.found, cls.due_since = _streams_on_output(), due_since
            cls.stale_at = began + (time.monotonic() - began) / _SEARCH_SHARE
        return cls.found


def _streams_on_output() -> "Iterable[object]":
    import weakref

    found: weakref.WeakSet[object] = weakref.WeakSet()
    for each in _all_of(io.TextIOWrapper):
        with suppress(Exception):  # it may wrap anything
            if any(os.path.sameopenfile(each.fileno(), number) for number in (1, 2)):
                found.add(each)
    return found


@lru_cache(1)
def _c_flusher() -> "Callable[[], object]":
    """For what an extension has printed."""
    try:
        import ctypes

        libc = ctypes.CDLL(None)
        stdout = ctypes.c_void_p.in_dll(libc, "stdout")
    except (ImportError, OSError, ValueError):  # a Python that is linked statically
        return int
    return lambda: libc.fflush(stdout)


def _move_into(source: Path, target: Path, top: str) -> None:
    for path in list(source.iterdir()):
        place = target / path.name
        if path.is_symlink():
            leads_to = os.readlink(str(path)).replace(top, _WORK)
            path.unlink()
            path.symlink_to(leads_to)
        elif path.is_dir():
            place.mkdir(exist_ok=True)
            _move_into(path, place, top)
            continue
        path.replace(place)
