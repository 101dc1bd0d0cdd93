"""Has the kernel hold each job to its limits, where a cgroup v2 is delegated to the agent. All of it blocks.

    the delegated cgroup
        agent/   the agent, since a cgroup that shares out resources may hold no process itself
        jobs/    has the CPU only when the agent does not want it, and the memory that the owner lends
            */   one for each sandbox

Sampling still judges a job's memory, so that it passes or fails alike on every host. So that a job can be
saved first, the kernel lets it have whatever lent memory the other jobs are not using.

Where jobs have been promised more memory than is lent, the kernel holds up one that grows into the others',
which gives the agent the time to save a guest and end it.
"""

import logging
import os
import secrets
import threading
from contextlib import suppress
from pathlib import Path

from tidepool.drivers.sandbox.bubblewrap import MAX_PROCESSES
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import Resources

log = logging.getLogger(__name__)

ROOT = Path("/sys/fs/cgroup")
MEMBERSHIP = Path("/proc/self/cgroup")
CONTROLLERS = ("cpu", "memory", "pids")
PERIOD_MICROSECONDS = 100_000
MOST_WEIGHT = 10_000
HEADROOM_BYTES = 64 << 20  # for the sandbox's init, the program's text and the kernel's own tables
HEADROOM_FRACTION = 16
HEADROOM_TASKS = 32 + 2 * MAX_PROCESSES  # for the engine, beyond the job's own RLIMIT_NPROC
# The lines of memory.stat that the kernel cannot take back.
_KEPT = ("anon", "shmem", "sock", "kernel_stack", "pagetables", "slab_unreclaimable")

_made: set["JobCgroup"] = set()
_limiting = threading.Lock()  # guards `_made`, and the limit that they share


def claim() -> bool:
    """Lays out the cgroup of this process, if it is delegated and nobody else is in it. Says if it did."""
    if claimed():  # by an agent that has begun afresh
        return True
    own = _own()
    if not (_is_delegated(own) and has_controllers(own)):
        return False
    if (own / "cgroup.procs").read_text().split() != [str(os.getpid())]:
        return False
    try:
        for name in ("agent", "jobs"):
            (own / name).mkdir(exist_ok=True)
        (own / "agent/cgroup.procs").write_text(str(os.getpid()))
        for parent in (own, own / "jobs"):
            (parent / "cgroup.subtree_control").write_text(" ".join(f"+{name}" for name in CONTROLLERS))
        (own / "jobs/cpu.weight").write_text("1")
    except OSError as error:
        log.warning("Cannot use the cgroup %s, so jobs' limits are only sampled: %s", own, error)
    return claimed() is not None


def limit_cores(cores: int) -> None:
    """Of all jobs together, once `claim` has succeeded."""
    if jobs := claimed():
        (jobs / "cpu.max").write_text(f"{cores * PERIOD_MICROSECONDS} {PERIOD_MICROSECONDS}")


def claimed() -> Path | None:
    """Where the jobs' cgroups go, once `claim` has succeeded in this process."""
    own = _own()
    jobs = own.parent / "jobs"
    is_ours = own.name == "agent" and _is_delegated(own.parent) and (jobs / "cgroup.subtree_control").exists()
    return jobs if is_ours and (jobs / "cgroup.subtree_control").read_text().strip() else None


def own_memory_events() -> list[Path]:
    """The files that may count kills for memory in this process's cgroup, the narrowest first."""
    lines = (line.split(":", 2) for line in MEMBERSHIP.read_text().splitlines())
    old = [ROOT / f"memory{path}/memory.oom_control" for _, names, path in lines if names == "memory"]
    own = _own()
    return old + [each / "memory.events" for each in (own, *own.parents) if each.is_relative_to(ROOT)]


def has_controllers(cgroup: Path) -> bool:
    listed = cgroup / "cgroup.controllers"
    return listed.exists() and set(CONTROLLERS) <= set(listed.read_text().split())


class JobCgroup:
    def __init__(self, jobs: Path, limits: Resources, lent: int, is_guest: bool = False) -> None:
        self.path = jobs / secrets.token_hex(8)
        self._cores, self._lent, self._is_guest = limits.cores, lent, is_guest
        self._own = self._allowed = limits.memory  # its limit, and that with what the others leave
        self._engines = 0
        self._unheld = limits.memory  # what it may have without taking any from the others

    @property
    def _headroom(self) -> int:
        return self._own // HEADROOM_FRACTION + HEADROOM_BYTES + self._engines

    def make(self) -> None:
        self.path.mkdir()
        settings = {
            "memory.oom.group": 1,  # or the rest of the job might finish without the process that was killed
            "pids.max": MAX_PROCESSES + HEADROOM_TASKS,
            "cpu.weight": min(100 * self._cores, MOST_WEIGHT),
            "cpu.max": f"{self._cores * PERIOD_MICROSECONDS} {PERIOD_MICROSECONDS}",
        }
        if (self.path / "memory.swap.max").exists():
            settings["memory.swap.max"] = 0
        for name, value in settings.items():
            (self.path / name).write_text(str(value))
        with _limiting:
            _made.add(self)
        self.resize(self._own)

    def resize(self, memory: int) -> None:
        """A job that is too large thus meets its own limit first, and the kernel kills no other for it.

        The limit never falls below what the job has, or the kernel would kill it before it could be saved.
        """
        has = _kept_bytes(self.path)
        spare = self._lent - max(_kept_bytes(self.path.parent) - has, 0)
        self._own, self._allowed = memory, max(memory, spare, min(has, self._allowed))
        self._unheld = max(spare, has)
        self._set_limits()

    def allow_more(self, size: int) -> None:
        """Bytes that are not the job's, until the next call."""
        self._engines = size
        self._set_limits()

    def excess(self) -> int:
        """The bytes that the kernel counts beyond its limit, including those that sampling cannot see."""
        return max(_kept_bytes(self.path) - self._own - self._headroom, 0)

    def _set_limits(self) -> None:
        with _limiting, suppress(FileNotFoundError):  # the sandbox has ended
            all_jobs = [each for each in _made if each.path.parent == self.path.parent]
            lent = max((each._lent for each in all_jobs), default=self._lent)
            most = max(lent, sum(x._own for x in all_jobs if not x._is_guest))
            together = most + sum(x._headroom for x in all_jobs)
            (self.path.parent / "memory.max").write_text(str(together))
            # Short of that the kernel holds them up, and a borrower is gone before a neighbour is killed.
            held_at = most + sum(x._headroom + x._engines for x in all_jobs) // 2
            (self.path.parent / "memory.high").write_text(str(held_at if len(all_jobs) > 1 else "max"))
            (self.path / "memory.max").write_text(str(self._allowed + self._headroom))
            is_short = sum(x._own for x in all_jobs) > most and self._unheld < self._own
            high = self._unheld + (self._headroom + self._engines) // 2 if is_short else "max"
            (self.path / "memory.high").write_text(str(high))

    def take(self, pid: int) -> None:
        with suppress(ProcessLookupError):
            (self.path / "cgroup.procs").write_text(str(pid))

    def check(self) -> Outcome | None:
        """Tells a kill at the job's own limit from one for the host's want of memory (rule 12)."""
        counts = dict(line.split() for line in (self.path / "memory.events").read_text().splitlines())
        if counts["oom_kill"] == "0":
            return None
        if counts["oom"] == "0":
            return Outcome(Cause.LOST, detail="the host ran out of memory")
        detail = f"the kernel stopped it at {(self._allowed + self._headroom) >> 20} MB"
        return Outcome(Cause.MEMORY_LIMIT, detail=detail, used=self._allowed + 1)

    def remove(self) -> None:
        with _limiting:
            _made.discard(self)
        try:
            self.path.rmdir()
        except FileNotFoundError:
            pass
        except OSError as error:
            log.warning("Cannot remove the cgroup %s: %s", self.path, error)


def _kept_bytes(cgroup: Path) -> int:
    with suppress(FileNotFoundError):  # the sandbox has ended
        lines = map(str.split, (cgroup / "memory.stat").read_text().splitlines())
        return sum(int(size) for name, size in lines if name in _KEPT)
    return 0


def _own() -> Path:
    lines = MEMBERSHIP.read_text().splitlines()
    return ROOT / next((line.removeprefix("0::/") for line in lines if line.startswith("0::/")), "")


def _is_delegated(cgroup: Path) -> bool:
    """Being able to write there proves nothing, least of all for root. systemd marks what it hands over."""
    try:
        return os.getxattr(cgroup, "user.delegate") == b"1"
    except OSError:
        return False
