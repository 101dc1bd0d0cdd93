"""Runs CRIU as a child of process 1. It shares the job's namespaces, and so dumps none of them."""

import _socket
import ctypes
import os
from itertools import tee
from operator import methodcaller

from tidepool.drivers.sandbox.init.seccomp import checked
from tidepool.drivers.sandbox.init.supervision import signal
from tidepool.drivers.snapshot import layout
from tidepool.drivers.snapshot.init.job import Fields, Job, read
from tidepool.drivers.snapshot.init.privileges import hide

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from collections.abc import Callable

_NO_CODE = "/proc/sys"  # where it seeks helpers and plugins, which a container could supply elsewhere
_OPTIONS = (
    *("--no-default-config", "--unprivileged", "--manage-cgroups=ignore", "--network-lock=skip"),
    *("--file-locks", "--tcp-established", "--ghost-limit=1024G", "-v1"),
)


class Failed(Exception):
    """CRIU gave up in good order, or died while it did not have the job. The text is its first complaint."""


class Crashed(Exception):
    """CRIU may have left its own code or registers in the job."""


def _fork() -> int:
    """From Python 3.12, `os.fork` opens a file while it keeps the lock that the filter's listener needs.

    These are its other steps. Iterators join them, since bytecode in between could give that lock away.
    """
    python = ctypes.PyDLL(None, use_errno=True)
    pids, copies = tee(iter(python.fork, None))
    repairs = map((python.PyOS_AfterFork_Child, python.PyOS_AfterFork_Parent).__getitem__, map(bool, copies))
    steps = iter(python.PyOS_BeforeFork, None), pids, map(methodcaller("__call__"), repairs)
    return checked(next(zip(*steps))[1])  # noqa: B905


def _continue_reaper() -> None:
    """CRIU puts back any stop that it finds, even one from a pause of the host that has since ended."""
    status = f"/proc/{layout.REAPER_PID}/status"
    try:  # in this order, as a pending stop may take effect between the looks
        is_pending = int(Fields(status)["ShdPnd"], 16) >> signal.SIGSTOP - 1 & 1
        if is_pending or Fields(status)["State"][0] == "T":
            os.kill(layout.REAPER_PID, signal.SIGCONT)
    except (FileNotFoundError, ProcessLookupError):
        pass


class Criu:
    def __init__(self) -> None:
        self._mounts = [hide(at) for at in (layout.HIDDEN_IMAGE, layout.HIDDEN_ENGINE, layout.HIDDEN_SCRATCH)]
        self.image, self._program, self._scratch = (f"/proc/self/fd/{each}" for each in self._mounts)
        self.under_filter: Callable[[Callable[[], int]], int] = lambda start: start()  # the job's

    def run(
        self, words: "list[str]", passed: "list[int]", stages: "dict[str, Callable[[Job], None]]"
    ) -> None:
        """CRIU waits at each of those stages, but not for "after STAGE".

        If one raises, CRIU backs out and the exception goes on.
        """

        error: Exception | None = None

        def reach(stage: str) -> None:
            nonlocal error
            try:
                if stage in stages and not error:
                    stages[stage](job)
            except Exception as raised:
                error = raised

        ours, theirs = _socket.socketpair(_socket.AF_UNIX, _socket.SOCK_SEQPACKET)
        has_job = False
        try:
            try:
                pid = self._start(words, passed, theirs.fileno())
            finally:
                theirs.close()
            job = Job(self.image, self._scratch, pid)
            while stage := ours.recv(64).decode():
                reach(stage)
                has_job = stage == "seizing" or (has_job and stage != "let-go")
                ours.send(b"n" if error else b"y")
                reach(f"after {stage}")
        except ConnectionError:
            pass
        finally:
            ours.close()
        code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        end = f"signal {-code}" if code < 0 else f"exit code {code}"
        if has_job:
            raise Crashed(end)
        _continue_reaper()
        if error or code:
            raise error or Failed((code > 0 and self._complaint()) or f"the engine ended with {end}")

    def fork(self, child: "Callable[[], object]") -> int:
        """Under the job's filter. `child` must not return."""

        def start() -> int:
            if not (pid := _fork()):
                child()
            return pid

        return self.under_filter(start)

    def _start(self, words: "list[str]", passed: "list[int]", channel: int) -> int:
        """`posix_spawn` would keep Python's lock while its child waits for the filter's listener."""

        def become_criu() -> None:
            try:
                for copy, descriptor in enumerate((channel, log.fileno(), log.fileno())):
                    os.dup2(descriptor, copy)
                for descriptor in (*self._mounts, *passed):
                    os.set_inheritable(descriptor, True)
                signal.pthread_sigmask(signal.SIG_SETMASK, [])
                os.execve(self._program, command, environment)
            finally:
                os._exit(127)

        command = ["criu", *words, *_OPTIONS, "--images-dir", self.image, "--work-dir", self._scratch]
        environment = {"TIDEPOOL_HOOKS": "1", "XDG_RUNTIME_DIR": self._scratch, "PATH": _NO_CODE}
        environment["CRIU_LIBS_DIR"] = _NO_CODE
        environment["TIDEPOOL_OWN_85"] = "1"  # it makes a zombie again by exiting with that one's code
        with open(f"{self._scratch}/log", "wb") as log:
            return self.fork(become_criu)

    def _complaint(self) -> str:
        errors = [line.partition("Error (")[2] for line in read(f"{self._scratch}/log").split("\n")]
        return "; ".join([error.partition("): ")[2] for error in errors if error][:3])[:400].rstrip(".")
