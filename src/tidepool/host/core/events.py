"""What happens on a host, as told to its core. An event about something that is gone is harmless."""

from enum import StrEnum
from typing import TypeAlias

from msgspec import Struct

from tidepool.model import host_messages
from tidepool.model.host_messages import (
    Abort,
    Ask,
    Discard,
    Due,
    News,
    Persist,
    Prepare,
    Stay,
    Transfer,
    TransferFault,
)
from tidepool.model.ids import JobId, Ticket
from tidepool.model.job import Checkpoint, Ending, Outcome, Proposal, ResourceUse, SegmentReceipt


class Copy(Struct, frozen=True):
    """A checkpoint that is whole, verified and synced in this host's store, or else only `in_memory`."""

    checkpoint: Checkpoint
    size: int  # on disk, if it were the job's only copy
    added: int  # on disk, beside the copy before it
    in_memory: bool = False
    until_saved: bool = False  # a runner's large capture, whose memory is wanted for the next


class InstanceEvent(Struct, frozen=True):
    job: JobId
    ticket: Ticket


class Prepared(InstanceEvent, frozen=True):
    pass


class SafePoint(InstanceEvent, frozen=True):
    """The job can be saved now. It waits for `Continue`, `UploadOutput` or `Capture`."""

    piles: int = 0  # how many times over its waiting output is enough for `OutputPiledUp`
    has_exited: bool = False


class OutputPiledUp(InstanceEvent, frozen=True):
    """So much output waits for a checkpoint that it threatens the job's disk limit."""


class Stood(InstanceEvent, frozen=True):
    """The job has worked until now. From here on it only waits for the pool, which is no running time."""


class WentOn(InstanceEvent, frozen=True):
    """After `Stood`."""


class Restarted(InstanceEvent, frozen=True):
    """Under snapshots, its command has exited with 85 and is starting again."""


class Awaits(InstanceEvent, frozen=True):
    """Its command has ended, and these processes have not."""

    names: str


class RewritesMuch(InstanceEvent, frozen=True):
    """Its directory is on the disk, and would be better in memory."""

    footprint: int  # of the job and the directory together


class PassedLimit(InstanceEvent, frozen=True):
    """It uses more memory or disk than it has, and still runs. This is repeated while that lasts."""

    outcome: Outcome
    use: ResourceUse | None = None


class MemoryUnused(InstanceEvent, frozen=True):
    """So much of the memory that it was promised can be borrowed, until the next such event."""

    size: int


class DiskUsed(InstanceEvent, frozen=True):
    """Its files take so much of the disk. A directory in memory takes none."""

    size: int


class Measured(InstanceEvent, frozen=True):
    """A capture would now hold about so much. This is told when it has changed by a quarter."""

    size: int


class Restoring(InstanceEvent, frozen=True):
    """Whether its snapshot's processes are still being made. A quick restore is not told of."""

    is_so: bool


class Uploading(InstanceEvent, frozen=True):
    """So much output or results want a rate for their way to the vault. 0 once they have gone."""

    size: int


class Captured(InstanceEvent, frozen=True):
    """The checkpoint is in the store and its output is in the vault."""

    proposal: Proposal
    copy: Copy


class OutputVouched(InstanceEvent, frozen=True):
    """The vault has the output that the instance's captures, or its origin, had to carry."""

    receipts: tuple[SegmentReceipt, ...]


class CaptureFailed(InstanceEvent, frozen=True):
    """Nothing was captured, and the job goes on."""

    reason: str = "The job would not stay stopped."  # empty if its command has exited
    is_declined: bool = False  # the job holds something that a snapshot cannot
    pause: float = 0.0  # what the attempt cost the job


class Spilled(InstanceEvent, frozen=True):
    pass


class Stopped(InstanceEvent, frozen=True):
    """The command has ended, or some work for the instance has failed for good."""

    outcome: Outcome
    use: ResourceUse | None = None


class EndUploaded(InstanceEvent, frozen=True):
    ending: Ending


class ResultsRefused(InstanceEvent, frozen=True):
    """The results would pass the user's quota. The upload goes on trying."""

    detail: str


class TransferEnded(Struct, frozen=True):
    job: JobId
    id: str
    fault: TransferFault | None = None
    copy: Copy | None = None  # on the target, after a success
    needs: int = 0  # as in `TransferFailed`


class Persisted(Struct, frozen=True):
    job: JobId
    checkpoint: Checkpoint
    copy: Copy | None  # None if it could not be written


class Parked(Struct, frozen=True):
    """A runner's last capture is on the disk. This is told again when its output is in the vault."""

    job: JobId
    parked: host_messages.Parked
    copy: Copy | None = None  # if it is new
    ahead: host_messages.Ahead | None = None  # that the agent's earlier run had


class Unparked(Struct, frozen=True):
    """It could not be written, or can never be saved."""

    job: JobId
    checkpoint: Checkpoint


class HandingIn(Struct, frozen=True):
    """As `Uploading`, for the output of a copy."""

    job: JobId
    size: int


class HandedIn(Struct, frozen=True):
    job: JobId
    receipts: tuple[SegmentReceipt, ...]  # none if it failed


class Checking(Struct, frozen=True):
    """The store has copies of the job from an earlier run, which take so much, and `Checked` will follow."""

    job: JobId
    size: int


class Checked(Struct, frozen=True):
    job: JobId
    copies: tuple[Copy, ...]  # the good ones, oldest first


class CopyDamaged(Struct, frozen=True):
    """It failed verification and has been set aside, or was a draft that had to give up its memory."""

    job: JobId
    checkpoint: Checkpoint


class MemoryPinned(Struct, frozen=True):
    """The job's transfers keep drafts' pages in memory that the host no longer has to spare."""

    job: JobId


class Damaged(Struct, frozen=True):
    """For the administrator. Whoever found it has already dealt with it."""

    what: str


class CutOff(Struct, frozen=True):
    """Whether it needs the vault, and no broker answers."""

    is_so: bool


class Erred(Struct, frozen=True):
    """For the administrator: how many unexpected errors this run has kept to the jobs that met them."""

    count: int


class Lending(Struct, frozen=True):
    lending: bool
    reason: str = ""  # why not, unless its owner has reclaimed it
    serving: bool = True  # whether it may still send the copies that it has
    saves: bool = True  # whether its jobs are saved before they go, and not just killed


class MemoryWanted(Struct, frozen=True):
    """The owner of a reclaimed host needs what its jobs and their captures still take."""


class Written(Struct, frozen=True):
    last_day: int  # bytes, by the agent and its jobs


class DiskMeasured(Struct, frozen=True):
    usable: int  # what jobs and copies could really take, with what they have
    overcommitted: int = 0  # offered on top of that


class Probed(Struct, frozen=True):
    problem: str  # why the sandbox cannot start, with the fix; empty if it can


class Welcomed(Struct, frozen=True):
    can_save: bool  # whether that controller can save what this host captures
    is_erased: bool = False  # as in `Welcome`


class Going(StrEnum):
    """Why an agent stops."""

    STOP = "stop"  # nothing says that it will be back, as when its machine is switched off
    RESTART = "restart"
    REBOOT = "reboot"


class Leaving(Struct, frozen=True):
    """The agent was told to stop. `Shutdown` follows once `HostCore.may_leave`."""

    going: Going = Going.STOP


class Shutdown(Struct, frozen=True):
    pass


class Revoked(Struct, frozen=True):
    """The ledger has shut this host out, so nothing that it runs can ever commit."""


class Wake(Struct, frozen=True):
    """The time that `HostCore.next_wake` named has come."""


Order: TypeAlias = News | Prepare | Discard | Due | Transfer | Persist | Stay | Abort | Ask
Progress: TypeAlias = (
    Prepared
    | SafePoint
    | OutputPiledUp
    | Stood
    | WentOn
    | Restarted
    | Awaits
    | RewritesMuch
    | PassedLimit
    | MemoryUnused
    | DiskUsed
    | Measured
    | Restoring
    | Uploading
    | Captured
    | OutputVouched
    | CaptureFailed
    | Spilled
    | Stopped
    | EndUploaded
    | ResultsRefused
)
JobEvent: TypeAlias = (
    Order
    | Progress
    | TransferEnded
    | CopyDamaged
    | MemoryPinned
    | Persisted
    | Parked
    | Unparked
    | HandingIn
    | HandedIn
    | Checking
    | Checked
)
Event: TypeAlias = (
    JobEvent
    | Damaged
    | CutOff
    | Erred
    | Lending
    | MemoryWanted
    | DiskMeasured
    | Written
    | Probed
    | Welcomed
    | Leaving
    | Shutdown
    | Revoked
    | Wake
)
