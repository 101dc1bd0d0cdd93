"""A Python job's side of checkpointing. Outside a sandbox these do nothing, so the job runs anywhere.

They work in any process or thread of a job, whatever it has inherited. This file is copied into every
sandbox, so it imports only the standard library, and keeps to Python 3.7.
"""

from __future__ import annotations

import _thread
import io
import os
import socket
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import lru_cache, partial
from pathlib import Path
from types import CodeType, FrameType

TYPE_CHECKING = False  # `typing` is slow to import
if TYPE_CHECKING:
    from typing import TypeVar

    _Kind = TypeVar("_Kind")

_CONTROL = "/run/tidepool"
_OFFERS, _PASSING = f"{_CONTROL}/offers", f"{_CONTROL}/passing"  # the second exists while none is wanted
_OFFERS_TO_BE_KNOWN = 2  # as a worker, whose next offer the host must wait for
_offers_made: dict[int, int] = {}  # by the kernel's id of the thread, which a fork changes
_KNOWS_THREADS = hasattr(_thread, "get_native_id")  # before Python 3.8 the host finds them itself
_MOST_DESCRIBED = 128  # threads, in one offer
_SEARCH_SHARE = 0.01  # of the time
_FORTRAN_UNITS, _LONGEST_FLUSH_SECONDS = {1: 6, 2: 0}, 2.0  # by descriptor
_savers: set[int] = set()
_THREAD_POOLS = ("threading", "concurrent.futures.thread", "multiprocessing.pool", "queue", __name__)
_READ_ONLY = (b"/usr/", b"/lib", b"/etc/", b"/data/", b"/software/")
_FOLDER = "/tmp/.tidepool-background"
# Where a thread that has nothing to do waits, by module and function.
_IDLING = {
    *(("threading", name) for name in ("wait", "join", "_wait_for_tstate_lock")),
    *(("multiprocessing.connection", name) for name in ("_recv", "wait")),
    ("concurrent.futures.thread", "_worker"),
    ("multiprocessing.pool", "_handle_tasks"),
    ("multiprocessing.pool", "worker"),
    ("selectors", "select"),
    ("socket", "accept"),
}
# What shows that it waits there in the middle of a task.
_MID_TASK = {
    ("concurrent.futures.thread", "run"),
    *(("concurrent.futures._base", name) for name in ("result", "wait", "as_completed")),
    *(("subprocess", name) for name in ("communicate", "wait")),
    *(("queue", name) for name in ("put", "join")),
    *(("multiprocessing.pool", name) for name in ("get", "next", "mapstar", "starmapstar")),
    ("threading", "acquire"),
    ("multiprocessing.process", "join"),
}
_RECEIVING = {("multiprocessing.connection", name) for name in ("recv", "recv_bytes", "poll")}
_QUEUES = {"_worker": "work_queue", "worker": "inqueue", "get": "self"}  # by function, where tasks wait


def due() -> bool:
    """Whether the pool wants a checkpoint now."""
    return os.path.exists(os.environ.get("TIDEPOOL_DUE", f"{_CONTROL}/due"))


def safe_point() -> None:
    """Says that the working directory is consistent, and waits while any checkpoint is taken.

    Flushes stdout and stderr. Close or flush your own files first.
    """
    thread = _thread.get_native_id() if _KNOWS_THREADS else hash((os.getpid(), _thread.get_ident()))
    made = _offers_made.get(thread, 0)
    is_passing = made >= _OFFERS_TO_BE_KNOWN and os.access(_PASSING, os.F_OK)
    if not (is_passing or os.access(_OFFERS, os.F_OK)):
        return
    _flush(is_thorough=not is_passing)
    if is_passing:
        return
    _offers_made[thread] = made + 1
    if not made:
        _let_threads_write_their_own_lines()
    words = [str(thread), *_other_threads()[:_MOST_DESCRIBED]] if _KNOWS_THREADS else []
    words += ["background"] * (not made and _has_background_call())
    if not made:
        words += _queue_locks()
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(None)  # whatever default the program has set
        connection.connect(_OFFERS)
        connection.sendall(" ".join(["x", *words]).encode())
        connection.recv(1)


def save_in_background(write: Callable[[Path], object], *, despite_threads: bool = False) -> bool:
    """If a checkpoint is due, forks, and returns True while the child calls `write(folder)`.

    The checkpoint is the directory and the output as they are now, with that folder's files laid over them.
    Nothing is saved if `write` fails, or if another thread is at work, unless `despite_threads` vouches that
    none touches the state, the files or the output. `status` then says why.
    """
    path = f"{_CONTROL}/background"
    is_first = os.getpid() not in _savers and os.access(path, os.F_OK)
    _savers.add(os.getpid())
    if not (is_first or due()):  # the first call tells the host how this process keeps its state
        return False
    _flush()
    busy = _busy_threads()
    with open(path, "rb", buffering=0) as offer:
        how = offer.read(len(b"fork\n"))
    if not how:
        return False
    busy = [] if despite_threads else busy or _busy_threads()
    if busy:
        with open(f"{_CONTROL}/background-report", "w") as report:
            print(
                f"the thread {busy[0]!r} was at work. Bring it to rest, or pass despite_threads=True",
                file=report,
            )
        return False
    if how == b"wait\n":
        return _save(write)
    return _fork(write)


def resumed_from() -> int:
    """The number of the saved checkpoint that this instance resumed from, 0 at first."""
    return int(os.environ.get("TIDEPOOL_CHECKPOINT", "0"))


def _flush(is_thorough: bool = True) -> None:
    """Whatever stands in for the streams goes first, as it may write to the real ones."""
    streams: list[object] = [sys.stdout, sys.stderr]
    if is_thorough:
        is_replaced = sys.stdout is not sys.__stdout__ or sys.stderr is not sys.__stderr__
        streams += [*(_Streams.on_output() if is_replaced else ()), sys.__stdout__, sys.__stderr__]
    for stream in streams:
        with suppress(ValueError):  # it is closed
            getattr(stream, "flush", int)()
    if is_thorough:
        _c_flusher()()
        for flush in _fortran_flushers(int(time.monotonic()), _due_since()):
            _call_briefly(flush)


def _call_briefly(flush: Callable[[], object]) -> None:
    """On a thread, as a `print` that has called back into Python holds its unit's lock."""
    from threading import Thread

    thread = Thread(target=flush, daemon=True)
    with suppress(RuntimeError):  # Python is shutting down, and the library will flush by itself
        thread.start()
        thread.join(_LONGEST_FLUSH_SECONDS)


def _due_since() -> int:
    """0 if no checkpoint is due. This does not count as a look."""
    with suppress(OSError):
        return os.lstat(f"{_CONTROL}/due").st_ctime_ns
    return 0


def _all_of(kind: type[_Kind]) -> list[_Kind]:
    """In one call of C, as a thread fails that finishes a tuple while a list of all objects holds it."""
    import gc
    from itertools import chain, compress, starmap

    objects: list[_Kind] = []
    fill: Iterator[_Kind] = filter(None, map(objects.extend, starmap(gc.get_objects, [()])))
    pick = compress(objects, map(partial(type.__subclasscheck__, kind), map(type, objects)))
    return list(chain(fill, pick, filter(None, starmap(objects.clear, [()]))))


@lru_cache(1)
def _fortran_flushers(second: int, due_since: int) -> list[Callable[[], object]]:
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

    found: Iterable[object] = ()
    due_since, stale_at = 0, 0.0

    @classmethod
    def on_output(cls) -> Iterable[object]:
        began, due_since = time.monotonic(), _due_since()
        if began >= cls.stale_at or due_since not in (0, cls.due_since):
            cls.found, cls.due_since = _streams_on_output(), due_since
            cls.stale_at = began + (time.monotonic() - began) / _SEARCH_SHARE
        return cls.found


def _streams_on_output() -> Iterable[object]:
    import weakref

    found: weakref.WeakSet[object] = weakref.WeakSet()
    for each in _all_of(io.TextIOWrapper):
        with suppress(Exception):  # it may wrap anything
            if any(os.path.sameopenfile(each.fileno(), number) for number in (1, 2)):
                found.add(each)
    return found


@lru_cache(1)
def _c_flusher() -> Callable[[], object]:
    """For what an extension has printed."""
    try:
        import ctypes

        libc = ctypes.CDLL(None)
        stdout = ctypes.c_void_p.in_dll(libc, "stdout")
    except (ImportError, OSError, ValueError):  # a Python that is linked statically
        return int
    return lambda: libc.fflush(stdout)


def _other_threads() -> list[str]:
    """For the host: `~ID` of each that is in a function that we are in, `ID=BYTES` of each between tasks."""
    threading = sys.modules.get("threading")
    if not threading or threading.active_count() < 2:
        return []
    others = {each.ident: each.native_id for each in threading.enumerate()}
    others.pop(_thread.get_ident(), None)
    written = {number: _written_by(number) for number in others.values() if number in _offers_made}
    ours, words = {frame.f_code for frame in _own_frames(sys._getframe())}, []
    for ident, top in sys._current_frames().items():  # after the counts, which so are of no later task
        number = others.get(ident)
        if number:
            codes = {frame.f_code for frame in _own_frames(top)}
            if codes & ours:
                words.append(f"~{number}")
            if number in written and not codes:
                words.append(f"{number}={written[number]}")
    return words


def _let_threads_write_their_own_lines() -> None:
    """The host knows a thread in mid-step by what it has written, which a shared buffer would hide."""
    threading = sys.modules.get("threading")
    if threading and threading.active_count() > 1:
        _write_by_lines()


def _is_starting_a_worker() -> bool:
    starters = ("multiprocessing.popen_fork", "multiprocessing.forkserver", "multiprocessing.spawn")
    return any(frame.f_globals.get("__name__") in starters for frame in _stack(sys._getframe()))


def _let_workers_write_their_lines() -> None:
    """In a new process of `multiprocessing`, whose buffer its parent's offers cannot flush."""
    if _is_starting_a_worker():
        _write_by_lines()


def _flush_for_workers() -> None:
    """`multiprocessing` flushes only what stands in for stdout, and each worker would print the rest."""
    if _is_starting_a_worker():
        with suppress(AttributeError, OSError, ValueError):
            sys.__stdout__.flush()  # type: ignore[union-attr]


class _ByLines:
    """Goes with the settings of `multiprocessing` to a worker that is not forked."""

    def __init__(self, has_arrived: bool = False) -> None:
        if has_arrived:
            _write_by_lines()

    def __reduce__(self) -> tuple[type, tuple[bool]]:
        return _ByLines, (True,)


def _write_by_lines() -> None:
    for stream in (sys.stdout, sys.__stdout__):
        with suppress(AttributeError, ValueError):
            stream.reconfigure(line_buffering=True)  # type: ignore[union-attr]


def _queue_locks() -> list[str]:
    """For the host: `@ADDRESS` of each lock at which this process may wait for a task.

    A look at a function's locals would keep them alive until it returns.
    """
    queues = sys.modules.get("multiprocessing.queues")
    if not queues:
        return []
    own = vars(sys.modules["multiprocessing"].current_process())
    values = list(own.values())
    values += [each for given in values if type(given) in (tuple, list) for each in given]
    values += [each for given in own.values() if type(given) is dict for each in given.values()]
    values += [each for frame in _stack(sys._getframe(1)) for each in list(frame.f_globals.values())]
    kinds = (queues.Queue, queues.SimpleQueue)
    locks = {each._rlock._semlock.handle for each in values if issubclass(type(each), kinds)}
    return [f"@{address}" for address in locks][:_MOST_DESCRIBED]


def _stack(frame: FrameType | None) -> Iterator[FrameType]:
    while frame:
        yield frame
        frame = frame.f_back


def _own_frames(top: FrameType) -> list[FrameType]:
    return [frame for frame in _stack(top) if frame.f_globals.get("__name__") not in _THREAD_POOLS]


def _written_by(thread: int) -> str:
    try:
        return Path(f"/proc/self/task/{thread}/io").read_text().partition("wchar:")[2].split()[0]
    except OSError:
        return "0"


def _busy_threads() -> list[str]:
    import threading

    names = {thread.ident: thread.name for thread in threading.enumerate()}
    return [
        names.get(ident, str(ident))
        for ident, frame in sys._current_frames().items()
        if ident != threading.get_ident() and not _is_idle(frame)
    ]


def _is_idle(top: FrameType) -> bool:
    places = {frame: (frame.f_globals.get("__name__"), frame.f_code.co_name) for frame in _stack(top)}
    if places[top] not in _IDLING or _MID_TASK.intersection(places.values()):
        return False
    for frame, (module, function) in places.items():
        caller = str(places.get(frame.f_back or frame, ("",))[0])
        if (module, function) in _RECEIVING and not caller.startswith(("multiprocessing.", "concurrent.")):
            return False  # it waits for an answer
        if module in _THREAD_POOLS and function in _QUEUES:
            queue = frame.f_locals.get(_QUEUES[function])
            if getattr(queue, "queue", None) if function == "get" else (queue and queue.qsize()):
                return False  # a task has come, and the thread has yet to wake
            if function != "get" and frame is not top:
                return False
    return True


def _has_background_call() -> bool:
    """Whether the code that is running, or any function in it, names `save_in_background`."""
    codes = [frame.f_code for frame in _own_frames(sys._getframe())]
    for code in codes:
        codes += [each for each in code.co_consts if isinstance(each, CodeType)]
    return any("save_in_background" in code.co_names for code in codes)


def _fork(write: Callable[[Path], object]) -> bool:
    """Twice, so that the program's own `wait` never meets the child."""
    random = sys.modules.get("random")
    generator = random.getstate() if random else None  # which Python seeds afresh in a child
    doubtful = _objects_of({number for number, _, is_guess in _files_to_unshare() if is_guess})
    child = os.fork()
    if child:
        with suppress(ChildProcessError):  # the program ignores SIGCHLD
            os.waitpid(child, 0)
        return True
    try:
        _stop_sharing_files(doubtful)
        if not os.fork():
            if random:
                random.setstate(generator)
            os.dup2(2, 1)  # what it prints would come after the checkpoint, at no fixed place
            _save(write, _hide_shared_memory)
    finally:
        os._exit(0)


def _files_to_unshare() -> Iterator[tuple[int, int, bool]]:
    """Each descriptor, its flags for the child, and whether it is only our guess that it is a log's.

    A log stays shared, or is only appended to if it is locked or can be read, so that no line is overwritten.
    """
    import fcntl

    for link in list(Path("/proc/self/fd").iterdir()):
        with suppress(OSError):
            if link.is_file():
                number = int(link.name)
                flags, at = fcntl.fcntl(number, fcntl.F_GETFL), os.lseek(number, 0, os.SEEK_CUR)
                mode = flags & os.O_ACCMODE
                if mode == os.O_WRONLY and b"\nlock:" not in Path(f"/proc/self/fdinfo/{number}").read_bytes():
                    continue
                is_log = mode == os.O_WRONLY or flags & os.O_APPEND or at == link.stat().st_size
                yield (
                    number,
                    mode | os.O_APPEND * bool(is_log),
                    bool(mode and is_log and not flags & os.O_APPEND),
                )


def _objects_of(numbers: set[int]) -> list[io.FileIO]:
    """Before the fork, after which a search would copy the job's pages."""
    files = _all_of(io.FileIO) if numbers else []
    return [each for each in files if not each.closed and each.fileno() in numbers]


def _stop_sharing_files(doubtful: list[io.FileIO]) -> None:
    """Or the child would hold the job's locks on them, and move its positions in them."""
    for number, flags, _ in _files_to_unshare():
        with suppress(OSError):
            own = os.open(f"/proc/self/fd/{number}", flags)
            os.lseek(own, os.lseek(number, 0, os.SEEK_CUR), os.SEEK_SET)
            os.dup2(own, number, os.get_inheritable(number))
            os.close(own)
    for file in doubtful:
        with suppress(OSError, ValueError):
            vars(file)["write"] = partial(_write_in_place_or_append, file, os.fstat(file.fileno()).st_size)


def _write_in_place_or_append(file: io.FileIO, end: int, data: bytes) -> int | None:
    """A write before the end that the file had at the fork adds no line to a log."""
    import fcntl

    flags = fcntl.fcntl(file, fcntl.F_GETFL)
    fcntl.fcntl(file, fcntl.F_SETFL, flags & ~os.O_APPEND if file.tell() < end else flags)
    try:
        return io.FileIO.write(file, data)
    finally:
        fcntl.fcntl(file, fcntl.F_SETFL, flags)


def _save(write: Callable[[Path], object], prepare: Callable[[], object] = int) -> bool:
    with open(f"{_CONTROL}/background-report", "w", errors="replace") as report:
        try:
            prepare()
            write(Path(_FOLDER))
            _require_closed()
            _flush()
        except Exception as error:
            import traceback

            traceback.print_exc()
            print(" ".join(f"{type(error).__name__}: {error}".split())[:200], file=report)
            return False
        print("ok", file=report)
    return True


def _require_closed() -> None:
    """What is in an open file's buffer would be missing from the save."""
    import gc

    for is_collected in (False, True):  # collecting copies the job's pages, so only if need be
        paths = (os.path.realpath(link) for link in Path("/proc/self/fd").iterdir())
        left = [path for path in paths if path.startswith(f"{_FOLDER}/")]
        if not left:
            return
        if is_collected:
            raise OSError(f"it left {os.path.relpath(left[0], _FOLDER)!r} open")
        gc.collect()


def _hide_shared_memory() -> None:
    """A fork does not copy it, so the child would read what the job wrote later. Now it crashes instead."""
    import ctypes

    protect = ctypes.CDLL(None).mprotect
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        addresses, rights, *rest = line.split(maxsplit=5)
        if rights[3:] == b"s" and not (rights[1:2] == b"-" and rest[-1].startswith(_READ_ONLY)):
            start, end = (int(each, 16) for each in addresses.split(b"-"))
            protect(ctypes.c_size_t(start), ctypes.c_size_t(end - start), 0)


if os.access(_OFFERS, os.F_OK):
    _let_workers_write_their_lines()
    os.register_at_fork(before=_flush_for_workers, after_in_child=_let_workers_write_their_lines)
    with suppress(KeyError, AttributeError):
        sys.modules["multiprocessing"].current_process()._config["tidepool"] = _ByLines()
