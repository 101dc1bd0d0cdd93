"""What a host's core wants done. Each says which event, if any, answers it.

Any work for an instance may instead be answered with `Stopped`.
"""

from typing import TypeAlias

from msgspec import Struct

from tidepool.model.host_messages import Holding, Parked, Prepare, Transfer, TransferFailed, Vitals
from tidepool.model.ids import JobId, Ticket
from tidepool.model.job import Checkpoint, Outcome, Output
from tidepool.model.spec import Resources


class InstanceEffect(Struct, frozen=True):
    job: JobId
    ticket: Ticket


class MakeCandidate(InstanceEffect, frozen=True):
    """Make a private, verified directory from `order.record.saved`, or else from the inputs: `Prepared`."""

    order: Prepare
    memory_room: int = 0  # if set, the directory goes in memory, and may take that much together with the job
    lent_memory: int = 0  # by the whole host
    is_guest: bool = False  # see `Allotment`


class Start(InstanceEffect, frozen=True):
    """Run the command: a `SafePoint` for each that it offers, and at last `Stopped`."""

    epoch: int


class SetDue(InstanceEffect, frozen=True):
    """Tell the job that a checkpoint is wanted. The next `Capture` takes that back."""

    patience: float = 0.0  # the seconds for which it may first wait for the host's other captures


class Halt(InstanceEffect, frozen=True):
    """Stop the job for good, ready for a capture: `SafePoint`, which no `Continue` answers."""


class Continue(InstanceEffect, frozen=True):
    """Answer the safe point, or start the command again after its exit 85."""


class UploadOutput(InstanceEffect, frozen=True):
    """As `Continue`, once the vault has the output so far. A later checkpoint or the end commits it."""

    epoch: int
    committed: Output
    at_safe_point: bool = True  # otherwise the job runs, and only the upload is wanted


class Capture(InstanceEffect, frozen=True):
    """Capture the directory, let the job go on, and upload the output: `Captured` or `CaptureFailed`."""

    epoch: int
    number: int
    base: Checkpoint | None  # the saved checkpoint; None if everything must be held
    committed: Output
    ran_seconds: float
    end: Outcome | None = None
    draft: Checkpoint | None = None  # that a peer has; then only what has changed since need be held
    stays_stopped: bool = False  # the job then waits for `Continue` or `Kill`
    parks: bool = False  # it first goes to the host's own disk, which `Parked` or `Unparked` answers
    follows: Checkpoint | None = None  # as in `Parked`


class Hurry(InstanceEffect, frozen=True):
    """From now on, let no upload hold up the job's last capture."""


class UploadEnd(InstanceEffect, frozen=True):
    """Upload the rest of the output and the results: perhaps `ResultsRefused`, and at last `EndUploaded`."""

    epoch: int
    outcome: Outcome
    committed: Output


class Resize(InstanceEffect, frozen=True):
    """Hold the running job to these limits from now on."""

    needs: Resources
    memory_room: int


class Kill(InstanceEffect, frozen=True):
    """SIGKILL the command, and keep its directory and its uploads."""

    ran_seconds: float = 0.0  # for a snapshot that is taken again first


class Spill(InstanceEffect, frozen=True):
    """Move a killed job's captures to the disk, and free all its memory: `Spilled`, if there was room."""


class Remove(InstanceEffect, frozen=True):
    """SIGKILL the command, give up all work for the instance, and delete its directory."""


class SendCopy(Struct, frozen=True):
    """Answered with `TransferEnded`."""

    order: Transfer


class ReceiveCopy(Struct, frozen=True):
    """Answered with `TransferEnded`."""

    order: Transfer


class SetRate(Struct, frozen=True):
    job: JobId
    id: str
    rate: int


class CancelTransfer(Struct, frozen=True):
    job: JobId
    id: str


class DropCopy(Struct, frozen=True):
    job: JobId
    checkpoint: Checkpoint


class VerifyCopy(Struct, frozen=True):
    """Answered only if it fails, with `CopyDamaged`."""

    job: JobId
    checkpoint: Checkpoint


class PersistCopy(Struct, frozen=True):
    """Write that draft to the disk: `Persisted`."""

    job: JobId
    checkpoint: Checkpoint
    parked: Parked | None = None  # if it is the host's own last capture, what the agent's next run is to say


class HandIn(Struct, frozen=True):
    """Upload the output that the copy carries: `HandedIn`."""

    job: JobId
    checkpoint: Checkpoint


class Unpark(Struct, frozen=True):
    """Delete the note of the job's parked capture."""

    job: JobId
    checkpoint: Checkpoint


Report: TypeAlias = Holding | Vitals | TransferFailed  # for the controller; dropped while there is none
InstanceWork: TypeAlias = (
    MakeCandidate
    | Start
    | SetDue
    | Halt
    | Hurry
    | Continue
    | UploadOutput
    | Capture
    | UploadEnd
    | Resize
    | Kill
    | Spill
    | Remove
)
CopyWork: TypeAlias = SendCopy | ReceiveCopy | SetRate | CancelTransfer | DropCopy | VerifyCopy
Effect: TypeAlias = Report | InstanceWork | CopyWork | PersistCopy | HandIn | Unpark
