"""All that a host knows of the drivers, each of which runs, captures and restores one kind of job.

A job's state is a directory. A snapshot also has virtual files, such as its memory, which are never in it.

    await runtime.lay_inputs(...)  # or `restore`
    sandbox = await runtime.start(launch)
    try:
        while isinstance(event := await sandbox.next_event(), SafePoint):
            while still := await sandbox.freeze():
                capture, essentials = runtime.capture(launch, still, order)  # on a thread
                if await sandbox.stayed_frozen():
                    break  # only now is the capture good
            await sandbox.resume()
            ...  # seal the capture, and `rehearse` it
    finally:
        await sandbox.kill()

Call whatever is async from the main thread's event loop: a sandbox dies with the thread that started it.
"""

import time
from collections.abc import Awaitable, Callable, Mapping
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol

from tidepool import process_tree
from tidepool.checkpoint.capture.held import Limits
from tidepool.checkpoint.capture.tracker import Capture, Tracker
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.virtual_files import Extract, Pieces, VirtualFiles
from tidepool.drivers.sandbox.leftovers import Awaited as Awaited
from tidepool.drivers.sandbox.looks import LookFolder as LookFolder
from tidepool.drivers.traits import traits_of as traits_of
from tidepool.files.cursor import Place
from tidepool.model.ids import JobId
from tidepool.model.job import Cause, Checkpoint, Outcome
from tidepool.model.platforms import Platform
from tidepool.model.process_limits import ProcessLimits
from tidepool.model.spec import JobSpec, Resources

OUT_OF_MEMORY = Outcome(Cause.LOST, detail="the host ran out of memory")


@dataclass
class Gauge:
    bytes: int = 0


@dataclass
class Use:
    """What a job uses, as last measured. Sizes are in bytes."""

    memory: int = 0  # without the directory's
    counting_seconds: float = 0.0  # of CPU, that it took to find that
    directory: int = 0
    mapped: int = 0  # of the directory's files, for writing
    written: int = 0  # to the disk
    ended_written: int = 0  # of that, in sandboxes that have ended with exit 85
    peak_memory: int = 0
    peak_disk: int = 0
    guests_peak_disk: int = 0  # of a VM, whose other sizes are those of its monitor and its files here
    cpu_seconds: float = 0.0  # of the whole sandbox
    cpu_notes: tuple[tuple[float, float], ...] = ()  # the monotonic clock and that, latest first
    ended_cpu_seconds: float = 0.0  # of that, in the command's runs that are over
    rehearsing_seconds: float = 0.0  # of CPU, beside the sandbox
    saving_seconds: float = 0.0  # that the job has lost
    # The memory that it takes now, with any directory that is there. It blocks, and is set once the job runs.
    measure: Callable[[], int] | None = None
    note_peaks: Callable[[], None] = lambda: None  # it blocks
    spare_disk: Callable[[], int] = int  # free on its file system, beyond what the other jobs may yet take
    init: Callable[[], int | None] = lambda: None  # the first of `pids`, which is quicker to find
    pids: Callable[[], list[int]] = list  # of the sandbox, once the job runs
    own_pids: Callable[[], list[int]] = list  # without the sandbox's
    on_resize: list[Callable[[Resources], object]] = field(default_factory=list)  # told of each new grant

    def note_cpu(self, pids: list[int]) -> None:
        """Parents must come first, so that a child which is collected meanwhile does not count twice."""
        used = self.ended_cpu_seconds + sum(map(process_tree.cpu_seconds, pids))
        self.cpu_seconds, self.cpu_noted_at = max(used, self.cpu_seconds), time.monotonic()


@dataclass
class Launch:
    """One instance. Its paths belong under a folder that only the agent's user may enter.

    The agent may change `limits` and `memory_room` while it runs, and then calls `use.on_resize`.
    """

    job: JobId
    task: int
    epoch: int
    checkpoint: int  # the one that `directory` was restored from, 0 at first
    spec: JobSpec
    limits: Resources  # the record's `needs`, which may be larger than the spec's
    directory: Path  # the state; shares no inode with anything else, as its owner may be changed
    scratch: Path  # the runtime's own: made by `start`, removed by `kill`
    stdout: Path  # made if missing, and only ever appended to
    stderr: Path
    software: Path | None = None  # the spec's, unpacked; shared with other jobs, so never written
    data: dict[str, Path] = field(default_factory=dict)  # by name, and shared as `software` is
    container: Path | None = None  # shared too, and laid out as in `files/containers.py`
    mounted_excess: int = 0  # what their small files take beyond the room for them; it counts as the job's
    control_files: dict[str, bytes] = field(default_factory=dict)  # for a runtime that builds on another
    devices: tuple[Path, ...] = ()  # that such a runtime lets into the sandbox
    makes_offers: bool = False  # a VM's monitor does. What a job writes to TIDEPOOL_FD is answered at once.
    disk_used: Gauge = field(default_factory=Gauge)  # as last measured against its limit
    use: Use = field(default_factory=Use)
    looks: LookFolder = field(default_factory=LookFolder)
    memory_room: int = 0  # if the directory is in memory, the most that it and the job may take together
    # Asked on any thread when it has passed its memory or disk. If so, it runs on, and the agent sees to it.
    is_spared: Callable[[Outcome], bool] = lambda outcome: False
    lent_memory: int = 0  # by the whole host. A cgroup lets it borrow from that, so that it can be spared.
    is_guest: bool = False  # its limit adds nothing to what the host's jobs may take together
    gives_way: bool = True  # it runs at the lowest priority, as a guest on someone's machine must
    may_print: Callable[[], bool] = lambda: True  # asked on any thread. If not, its pipes fill and it waits.
    on_last_work: Callable[[], object] = int  # the command has ended, or what it left has worked since
    on_waiting: Callable[[Awaited], object] = bool  # for what outlives the command, at each change
    on_restart: Callable[[], object] = int  # after exit 85, under snapshots
    virtual_files: VirtualFiles | None = None  # of the snapshot in `directory`, until the first event
    # For a launch with virtual files and no `epoch` yet. The driver awaits it once the job is whole, and runs
    # none of the job until it has returned, with `epoch` set.
    await_epoch: Callable[[], Awaitable[object]] | None = None


@dataclass(frozen=True)
class OutputPositions:
    """The lengths of the launch's two output files."""

    stdout: int
    stderr: int


@dataclass(frozen=True)
class Frozen(OutputPositions):
    """What `freeze` gives for a snapshot. The descriptors stay open until `resume` or `kill`."""

    platform: Platform
    virtual_files: Mapping[str, Extract] = field(default_factory=dict)  # `memory/NAME` or `host/HASH`
    reads: str = ""  # if known. Between two snapshots that have the same, the job read from no disk.
    essentials: Mapping[str, Pieces] = field(default_factory=dict)  # copies of what a restore itself reads
    limits: ProcessLimits | None = None  # that a restore needs


class Declined(Exception):
    """A checkpoint at this safe point might be wrong. The text says why, to the job's owner."""

    def __init__(self, reason: str, output: OutputPositions | None = None) -> None:
        super().__init__(reason)
        self.output = output  # so far, which may still be uploaded


class Disturbed(Exception):
    """The host spoilt the rehearsal, which says nothing of the snapshot."""


@dataclass(frozen=True)
class CaptureOrder:
    tracker: Tracker  # of the launch's directory
    base: Checkpoint | None  # that the holders have; None if everything must be held
    limits: Limits
    draft: Checkpoint | None = None  # that a peer has; then only what has changed since need be held
    looks_for_rot: bool = False  # a file that has changed with no new time stamp is then a fault of the disk


@dataclass(frozen=True)
class Source:
    """A checkpoint to restore, wherever it is. A driver calls one of the two functions, once."""

    platform: Platform | None  # set if it is a snapshot
    unpack: Callable[[Path], Awaitable[None]]  # into an empty folder
    unpack_snapshot: Callable[[Path], Awaitable[VirtualFiles]]  # all but its virtual files, which it lends


@dataclass(frozen=True)
class Restored:
    virtual_files: VirtualFiles | None = None  # for the `Launch`
    is_converted: bool = (
        False  # the directory is not laid out as the checkpoint was, so is no base for deltas
    )


class StateFolder(Protocol):
    """Has a job's directory in memory. Its methods block."""

    directory: Path

    def require_intact(self) -> None:
        """Raises an `OSError` if another program may have deleted any of it."""

    def remove(self) -> None: ...


@dataclass(frozen=True)
class SafePoint:
    """The job waits at a safe point until `resume` is called."""

    exited: bool = False  # by exit 85, so the sandbox is empty. Never under snapshots.


class Sandbox(Protocol):
    async def next_event(self) -> SafePoint | Outcome:
        """Waits for a safe point, which is returned until `resume`, or for the end. Safe to cancel.

        By the time of an `Outcome` no process is left and the output files are complete. Its cause is
        EXITED (a crash is 128 plus the signal), KILLED (from outside), CANNOT_START (the command),
        HOST_FAULT (the sandbox), MEMORY_LIMIT, DISK_LIMIT, TOO_LARGE, or LOST (the host's shutdown, memory
        or disk, or `kill`). The time limit is the caller's to keep.
        """

    def set_due(self, due: bool) -> None:
        """Asks the job for a safe point, or stops asking. Clear it before `resume`."""

    async def freeze(self) -> OutputPositions | None:
        """At a safe point, stills the directory. The positions cover all output before the safe point.

        None means that there is nothing to capture, as the job has ended or would not stop: just `resume`.
        So too after `Declined`, which it raises if a checkpoint here might be wrong.
        A sandbox that takes snapshots gives a `Frozen`.
        """

    async def stayed_frozen(self) -> bool:
        """Whether nothing has run since `freeze`. Ask after copying: anyone may continue a process.

        If not, discard the copy. The job is still at its safe point, and may be frozen again.
        """

    async def resume(self) -> None:
        """Leaves the safe point, frozen or not: thaws and answers the job, or starts it again in place."""

    async def kill(self) -> None:
        """SIGKILLs whatever runs, completes the output files and frees the scratch space.

        Call it on every sandbox, ended or not. It may be repeated, and called during any other call.
        """


class Runtime(Protocol):
    async def probe(self, folder: Path) -> None:
        """Tries a sandbox under the agent's private `folder`. Raises a TidepoolError that names the fix."""

    def folder_in_memory(self, spec: JobSpec, size: int) -> StateFolder | None:
        """Returns None unless the directory can grow to `size` there with no write refused."""

    async def lay_inputs(
        self, spec: JobSpec, directory: Path, unpack: Callable[[Path], Awaitable[None]]
    ) -> None:
        """Makes the empty `directory` a new job's state. `unpack` writes the inputs into an empty folder."""

    async def restore(self, spec: JobSpec, directory: Path, source: Source) -> Restored:
        """Makes the empty `directory` the state that a checkpoint holds. `start` revives its processes."""

    def capture(
        self, launch: Launch, still: OutputPositions, order: CaptureOrder
    ) -> tuple[Capture, Mapping[str, Pieces]]:
        """Captures a job that is frozen or has ended, with the essentials for `rehearse`.

        `still` is what `freeze` gave, or the whole output. It blocks, and may raise `Declined`.
        """

    async def rehearse(self, launch: Launch, manifest: Manifest, essentials: Mapping[str, Pieces]) -> None:
        """Proves beside the job that a sealed capture can be restored. Raises `Declined` or `Disturbed`."""

    def live_folders(self, launch: Launch) -> dict[str, Path]:
        """Where the host has each folder that a running job may write, by the path that the job sees."""

    def is_given(self, launch: Launch, outside: bytes) -> bool:
        """Whether the job was given that absolute path to read, so a result may link to it. It blocks."""

    def place_of(self, launch: Launch, outside: bytes) -> Place | None:
        """Where the host has that path of the job's data or software, if it may be read there. It blocks."""

    def job_files(self, launch: Launch) -> AbstractAsyncContextManager[Path]:
        """Lends a folder with the files of a job that has ended. Entering it may change the directory."""

    async def start(self, launch: Launch) -> Sandbox:
        """Starts the instance. A failure to start is the sandbox's first event, not an exception."""
