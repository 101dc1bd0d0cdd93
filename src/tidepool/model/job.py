"""A job as the ledger records it, and the facts that change it."""

from collections.abc import Iterable
from enum import StrEnum
from math import isfinite

from msgspec import Struct, field
from msgspec.structs import replace

from tidepool.model.errors import Code, Subcode, TidepoolError
from tidepool.model.ids import CampusName, Digest, HostName, JobId, Ticket, UserName
from tidepool.model.platforms import Platform
from tidepool.model.process_limits import ProcessLimits
from tidepool.model.reasons import Reason
from tidepool.model.spec import Bundle, Resources


class JobState(StrEnum):
    QUEUED = "queued"
    RUNNING = "running"
    RESTORING = "restoring"
    STRANDED = "stranded"
    HELD = "held"
    FINISHING = "finishing"
    SUCCEEDED = "succeeded"
    FAILED = "failed"
    CANCELLED = "cancelled"


EPOCHS_PER_ERA = 10**6  # each recovery of the ledger opens an era
SEQUENCES_PER_ERA = 10**12
FINAL_STATES = frozenset({JobState.SUCCEEDED, JobState.FAILED, JobState.CANCELLED})


class Stream(StrEnum):
    STDOUT = "stdout"
    STDERR = "stderr"


class Head(Struct, frozen=True, array_like=True):
    """The end of one stream's chain of segments."""

    length: int = 0
    digest: Digest = ""


class Output(Struct, frozen=True, array_like=True):
    stdout: Head = Head()
    stderr: Head = Head()

    def head(self, stream: Stream) -> Head:
        return self.stdout if stream is Stream.STDOUT else self.stderr


class Gap(Struct, frozen=True, array_like=True):
    """Output that was committed by writes which the ledger then lost. The vault may have lost it too."""

    stream: Stream
    before: Head
    after: Head

    def covers(self, stream: Stream, offset: int) -> bool:
        return stream is self.stream and self.before.length <= offset < self.after.length


def readable_head(output: Output, gaps: Iterable[Gap], stream: Stream, offset: int) -> Head:
    """From which to walk back to that offset, without crossing the edge of a gap."""
    edges = (head for gap in gaps if gap.stream is stream for head in (gap.before, gap.after))
    return next((head for head in edges if head.length > offset), output.head(stream))


def lost_output(what: str, offset: int, end: int) -> TidepoolError:
    return TidepoolError(
        Code.NOT_FOUND,
        f"{end - offset:,} bytes of {what} were lost with the brokers' disks, from offset {offset}. "
        f"It goes on at offset {end}.",  # clients of 0.4.0 read this sentence
        Subcode.OUTPUT_LOST,
        end,
    )


class SegmentReceipt(Struct, frozen=True):
    """The vault's word that it durably has the segment that leads from `before` to `after`."""

    stream: Stream
    before: Head
    after: Head
    mac: str = field(name="seal")


def beyond(committed: Output, receipts: Iterable[SegmentReceipt]) -> tuple[SegmentReceipt, ...]:
    """Without those that have been committed since they were made."""
    return tuple(each for each in receipts if each.after.length > committed.head(each.stream).length)


def chain(
    start: Output, receipts: Iterable[SegmentReceipt], goal: Output
) -> tuple[list[SegmentReceipt], Output]:
    """Those of the receipts that lead from `start` towards `goal`, in order, and where they end."""
    after, found = {(each.stream, each.before): each for each in receipts}, []
    for stream in Stream:
        while (step := after.pop((stream, start.head(stream)), None)) and step.after.length <= goal.head(
            stream
        ).length:
            found.append(step)
            start = replace(start, **{stream.value: step.after})
    return found, start


class ResultsReceipt(Struct, frozen=True):
    """The vault's word that it durably has every part of the bundle."""

    bundle: Bundle
    mac: str = field(name="seal")


class Checkpoint(Struct, frozen=True, array_like=True):
    """A checkpoint's name within its job. `number` is one more than that of the last save or draft."""

    epoch: int
    number: int
    root: Digest


class Cause(StrEnum):
    """Why an instance or a candidate ended."""

    # The job's own end. Output and results come with it.
    EXITED = "exited"
    MISSING_RESULT = "missing_result"
    TIME_LIMIT = "time_limit"
    # It fails without having run.
    BAD_INPUTS = "bad_inputs"
    # The job is held, and can be released from its checkpoint.
    MEMORY_LIMIT = "memory_limit"
    DISK_LIMIT = "disk_limit"
    TOO_LARGE = "too_large"  # a limit of the pool's own, such as the number of files
    OVER_QUOTA = "over_quota"
    # The job's failure only if it repeats on other hosts. Output and results come with it.
    KILLED = "killed"
    CANNOT_START = "cannot_start"
    # Never the job's failure.
    LOST = "lost"  # shutdown, reclaim, or the host's own memory or disk
    HOST_FAULT = "host_fault"
    NO_ROOM = "no_room"
    BAD_COPY = "bad_copy"
    CANNOT_RESTORE = "cannot_restore"  # a sound snapshot did not come back here, and none of the job ran


CUT_SHORT = frozenset({Cause.TIME_LIMIT, Cause.KILLED})  # perhaps in the middle of writing a file


class Outcome(Struct, frozen=True):
    cause: Cause
    exit_code: int | None = None
    detail: str = ""
    signal_after: float = 0.0  # for the job's record. Only a host of 0.5 sets it.
    footprint: int = 0  # for its record, if its directory is to move into memory or has outgrown it
    own_code: int | None = None  # the job's, if its `success_codes` have turned that into `exit_code` 0 or 1
    detail_code: str = ""  # see `HostReason`, and `of_leftovers`
    used: int = 0  # of the memory or disk whose limit it passed, if that was measured

    @staticmethod
    def of_leftovers(code: int, note: str) -> "Outcome":
        """The command ended well, with that code, but processes that it left had to be killed."""
        return Outcome(Cause.EXITED, 1, note, own_code=code, detail_code=Reason.LEFTOVERS_KILLED)

    @property
    def is_of_leftovers(self) -> bool:
        """No retry and no other host would end differently."""
        return self.detail_code == Reason.LEFTOVERS_KILLED

    @property
    def is_failed_start(self) -> bool:
        """126 and 127 are a shell's exit codes for a program that it cannot execute or find."""
        return self.cause is Cause.CANNOT_START or (
            self.cause is Cause.EXITED and self.exit_code in (126, 127)
        )

    @property
    def is_success(self) -> bool:
        return self.cause is Cause.EXITED and self.exit_code == 0

    @property
    def shown_code(self) -> int | None:
        return self.exit_code if self.own_code is None else self.own_code

    def judged_by(self, success_codes: tuple[int, ...]) -> "Outcome":
        """Only a plain exit counts: an outcome with a `detail` is a crash, or the host's own verdict."""
        is_listed = self.exit_code in (success_codes or (0,))
        if self.cause is not Cause.EXITED or self.detail or is_listed == self.is_success:
            return self
        return replace(self, exit_code=0 if is_listed else 1, own_code=self.exit_code)


class SaveCost(Struct, frozen=True):
    """The seconds that one checkpoint took from its job."""

    pause: float = 0.0  # it stood still at its safe point
    own: float = 0.0  # it wrote its state, because it was asked to
    restart: float = 0.0  # it started again after exit 85
    earlier: float = 0.0  # all four, for the checkpoints that this one descends from
    # Since the checkpoint before, it waited for a core while its host was saving it or others' jobs.
    cpu: float = 0.0

    @property
    def seconds(self) -> float:
        """Without `cpu`, which depends on other jobs' saves as much as on this one's."""
        return self.pause + self.own + self.restart

    @property
    def so_far(self) -> float:
        return self.earlier + self.seconds + self.cpu


class ResourceUse(Struct, frozen=True, array_like=True):
    """What a job has used over all of its instances. 0 is for what has not been measured."""

    peak_memory: int = 0
    peak_disk: int = 0
    cpu_seconds: float = 0.0  # without work that was lost with a host
    saving_seconds: float = 0.0  # as `SaveCost.so_far`, with what the latest save cost after its capture
    shared_seconds: float = 0.0  # of its run time, lost by sharing cores. Its time limit leaves them out.

    def joined(self, other: "ResourceUse | None") -> "ResourceUse":
        other = other or self
        return ResourceUse(
            max(self.peak_memory, other.peak_memory),
            max(self.peak_disk, other.peak_disk),
            max(self.cpu_seconds, other.cpu_seconds if isfinite(other.cpu_seconds) else 0.0),
            max(self.saving_seconds, other.saving_seconds if isfinite(other.saving_seconds) else 0.0),
            max(self.shared_seconds, other.shared_seconds if isfinite(other.shared_seconds) else 0.0),
        )


class Proposal(Struct, frozen=True):
    """A captured checkpoint. It is repeated unchanged until it is decided."""

    checkpoint: Checkpoint
    output: Output
    receipts: tuple[SegmentReceipt, ...]  # in order, from the committed heads to `output`
    size: int  # on the wire, for a first copy
    delta_size: int  # on the wire, for a holder of the saved checkpoint
    pause_seconds: float
    ran_seconds: float  # of this instance, at the safe point
    end: Outcome | None = None  # set if the job has ended and only its results remain to be uploaded
    cost: SaveCost | None = None  # None if only the pause was measured
    # The runner holds only what has changed since this checkpoint, so it can serve only a host that has it,
    # or a later draft. None if it holds everything.
    base: Checkpoint | None = None
    changed: int = 0  # bytes of pages since the saved checkpoint, not compressed, as a runner holds them
    packed: int = 0  # what a holder keeps of those. 0 from a host of 0.5.1.
    stored: int = 0  # what a whole copy takes of a holder's disk.
    must_be_saved: bool = False  # its runner waits for that, so a draft will not do
    platform: Platform | None = None  # that a snapshot is bound to; None for a checkpoint of files
    use: ResourceUse | None = None
    step_size: int = 0  # on the wire, for a host that has the capture before it.
    limits: ProcessLimits | None = None  # that a snapshot needs of its next host
    # The vault lacked the end of its output, so that is in the checkpoint itself, and `receipts` stop short.
    carries_output: bool = False


class Ending(Struct, frozen=True):
    outcome: Outcome
    output: Output | None = None  # None if this end commits no output
    receipts: tuple[SegmentReceipt, ...] = ()  # in order; may begin before the committed heads
    results: ResultsReceipt | None = None
    use: ResourceUse | None = None


class Saved(Struct, frozen=True):
    checkpoint: Checkpoint
    size: int
    at: float  # wall clock, for people only
    end: Outcome | None = None
    ran_seconds: float = 0.0  # of the instance that saved it, at the safe point
    age: float = 0.0  # seconds from the safe point to `at`
    cost: SaveCost | None = None
    mac: str = ""  # of the job, the checkpoint, its end and its output
    platform: Platform | None = None  # as in its proposal
    output: Output | None = None  # at the safe point; set once the job's end has committed more
    limits: ProcessLimits | None = None  # as in its proposal
    taken_on: HostName = ""  # which has rehearsed it, if it is a snapshot

    @property
    def captured_at(self) -> float:
        return self.at - self.age


class CommittedSave(Struct, frozen=True):
    """What a holder keeps of the record that named its copy, for a ledger that may lose that write."""

    saved: Saved
    output: Output
    # A release may have raised these. Earlier releases do not say.
    needs: Resources | None = None
    time_limit: float | None = None
    ran_seconds: float = 0.0  # by all the job's instances
    shared_seconds: float = 0.0  # as in `ResourceUse`


class Placement(Struct, frozen=True, array_like=True):
    """The grant of one epoch to one prepared directory."""

    host: HostName
    ticket: Ticket
    epoch: int


class Trial(Struct, frozen=True, omit_defaults=True):
    """An instance that runs, and commits nothing. See line.py."""

    placement: Placement
    origin: Checkpoint | None
    ran_before: float = 0.0  # the job's running time at `origin`
    started_at: float | None = None  # if that was before the ledger heard of it. Wall clock.
    # Of the instance that it is to replace:
    why: str = ""  # what became of that
    outcome: Outcome | None = None  # if its host has said
    replaced_seconds: float = 0.0  # for which that ran, as far as is known
    behind: float = 0.0  # the seconds of its work that `origin` lacks
    # As a record has them for its runner:
    draft: Checkpoint | None = None
    drafted_at: float | None = None
    draft_proposal: Proposal | None = None
    skipped: Checkpoint | None = None
    lost_at: float | None = None
    earlier: tuple[Placement, ...] = ()  # trials that it descends from, and that a long line has left out
    # Of `origin`, if the instance below has that only as `skipped`, so that a peer keeps its earlier draft
    origin_at: float | None = None
    origin_proposal: Proposal | None = None


class LentEpochs(Struct, frozen=True, array_like=True):
    """A block from which only that controller may give epochs to trials, while it has no broker."""

    author: int  # see `Change`
    first: int


class WantedExport(Struct, frozen=True):
    """The saved checkpoint, this one or a later one, is to be brought to the vault.

    It is given up when every copy is known to be gone, when its week is up, and before a removal.
    """

    number: int
    asked: int = 0  # how often its owner has asked. Otherwise it is only being kept, and nobody waits.
    trouble: str = ""  # why the latest try failed


class SaveRequest(Struct, frozen=True, omit_defaults=True):
    """Its owner wants the runner's work saved now. One that has failed stays until the next save."""

    version: int  # of the record that it came with, which tells one request from the next
    hold: str = ""  # if the job is then to be held, saved or not, the reason to give
    has_failed: bool = False


class JobRecord(Struct, frozen=True, omit_defaults=True):
    id: JobId
    user: UserName
    version: int  # rises with every change but a remark, which makes each change a compare-and-set
    state: JobState
    needs: Resources  # the spec's, unless it has grown, or was edited or released with more
    time_limit: float | None = None  # likewise
    reason: str = ""
    campus: CampusName | None = None  # whose controller looks after it; None while it waits in the queue
    epoch: int = 0  # of the latest runner
    last_epoch: int = 0  # the highest ever granted, trials included
    runner: Placement | None = None  # None once the epoch is closed
    trial: Placement | None = None  # the last of `trials`
    saved: Saved | None = None
    holders: tuple[HostName, ...] = ()  # vouched for `saved`; some may be away
    output: Output = Output()
    ran_seconds: float = 0.0  # by the instances before the runner
    failures: int = 0  # retries used
    faults: tuple[HostName, ...] = ()  # where it was killed or could not start since its last save
    exit_code: int | None = None
    results: Bundle | None = None
    former_holders: tuple[HostName, ...] = ()  # replaced holders and runners that may still have `saved`
    # The runner's latest checkpoint that went only to its own lab. It is not saved, but still can be.
    draft: Checkpoint | None = None
    drafted_at: float | None = None  # the draft's safe point, if a peer has it. Wall clock.
    footprint: int = 0  # the memory that it needs with its directory, once it is known to rewrite much
    reason_code: str = ""  # see reasons.py
    failed_starts: tuple[HostName, ...] = ()  # which of `faults` were; it means nothing without them
    lost_at: float | None = None  # when `runner` was last heard, if it is lost. Wall clock, for people only.
    export: WantedExport | None = None  # the one field that can change once the job is over, and only to go
    signal_after: float = 0.0  # seconds from each start before a host of 0.5 asks a job of files to save
    gaps: tuple[Gap, ...] = ()  # in order, for each stream
    faults_until: float = 0.0  # a save clears `faults` only once its instance has run for so many seconds
    use: ResourceUse | None = None
    failed_restores: tuple[HostName, ...] = ()  # of its snapshot, since it was last saved, or held for them
    save_request: SaveRequest | None = None
    draft_proposal: Proposal | None = None  # to save `draft` by, once its runner and controller are gone
    listed_in: int = 0  # the latest era whose recovery has heard of its save from a controller
    lost_reads_epoch: int = 0  # up to this one, it read results that only a given-up broker had
    has_lost_end: bool = False  # it ended in writes that the ledger has lost, as far as the pool can tell
    salvaged_end: tuple[Output, tuple[Gap, ...]] | None = None  # from its release until an instance starts
    ended_epoch: int = 0  # it ended by this one, in writes that the ledger has lost
    twin_of: JobId = ""  # the job that this was in a ledger that has been merged
    outlived_epoch: int = 0  # a salvaged ledger has it end by this one, so it runs again from its start
    priority: int | None = None  # if it was edited apart from its array
    trials: tuple[Trial, ...] = ()  # they descend from `saved`, each from the one before. See line.py.
    lent: LentEpochs | None = None
    # A later capture than `draft`, that no peer has. It has used up its number, and can still be saved.
    skipped: Checkpoint | None = None
    started_at: float | None = None  # when `runner` became that. Wall clock.
    is_cut_off: bool = False  # its runner was lost with its campus or its controller, and may be at work
    chosen_at: dict[str, int] = {}  # as in the ledger's `Submission`, for changes that named this job alone

    @property
    def stopped_at(self) -> float | None:
        """When its runner's work is taken to have stopped. Wall clock."""
        return None if self.is_cut_off else self.lost_at

    @property
    def shared_seconds(self) -> float:
        return self.use.shared_seconds if self.use else 0.0

    @property
    def files_under(self) -> JobId:
        """Whose namespace in the vault has its output and results."""
        return self.twin_of or self.id

    @property
    def has_outlived_its_copies(self) -> bool:
        """It has ended, and no controller still had it when the ledger was recovered."""
        return self.has_lost_end and self.listed_in < self.last_epoch // EPOCHS_PER_ERA

    @property
    def may_lack_end(self) -> bool:
        """Holders delete the copies of a job that has ended."""
        if self.saved and self.has_no_copy_left and not self.has_lost_end:
            return self.saved.checkpoint.epoch // EPOCHS_PER_ERA < self.last_epoch // EPOCHS_PER_ERA
        return self.has_lost_end and not (self.saved and self.saved.output)

    @property
    def pending_save(self) -> SaveRequest | None:
        return None if self.save_request is None or self.save_request.has_failed else self.save_request

    @property
    def pending_hold(self) -> str:
        """The reason that it will be held with, once it has been saved."""
        return self.save_request.hold if self.save_request else ""

    @property
    def is_settled(self) -> bool:
        """It is over, and needs nothing more of any host."""
        return self.state in FINAL_STATES and self.export is None

    @property
    def awaits_turn(self) -> bool:
        """It was released, and is in the queue while its campus looks after its copies."""
        return self.state is JobState.QUEUED and self.saved is not None

    @property
    def resumable(self) -> Checkpoint | None:
        """The saved checkpoint, unless it is of an end that was a failure, whose files may be torn."""
        saved = self.saved
        return saved.checkpoint if saved and (saved.end is None or saved.end.is_success) else None

    def committed(self, saved: Saved) -> CommittedSave:
        output = saved.output or self.output
        is_runners = self.runner is not None and self.runner.epoch == saved.checkpoint.epoch
        ran = self.ran_seconds + (saved.ran_seconds if is_runners else 0.0)
        return CommittedSave(
            replace(saved, output=None), output, self.needs, self.time_limit, ran, self.shared_seconds
        )

    @property
    def checkpoint(self) -> Checkpoint | None:
        return self.saved.checkpoint if self.saved else None

    @property
    def has_no_copy_left(self) -> bool:
        """It is held for that reason, until a copy turns up. 0.3.0 gave only the words."""
        return self.state is JobState.HELD and (
            self.reason_code == Reason.ALL_COPIES_GONE or self.reason.startswith("Every copy of checkpoint")
        )

    @property
    def waits_for_a_copy(self) -> bool:
        """It goes on by itself if one turns up, as its owner has not held it too."""
        return self.has_no_copy_left and self.reason_code != Reason.HELD_BY_OWNER

    @property
    def possible_holders(self) -> tuple[HostName, ...]:
        return (*self.holders, *self.former_holders)

    @property
    def latest_draft(self) -> Checkpoint | None:
        """The runner's latest capture that has been answered, unless that is saved."""
        return self.skipped or self.draft

    @property
    def next_number(self) -> int:
        """Of the checkpoint that the runner is to propose next."""
        latest = self.latest_draft or self.checkpoint
        return latest.number + 1 if latest else 1

    @property
    def drafts(self) -> list[Checkpoint]:
        """The runner's and each trial's, with those that they have skipped since."""
        levels: tuple[JobRecord | Trial, ...] = (self, *self.trials)
        return [each for level in levels for each in (level.draft, level.skipped) if each]

    def has_closed(self, epoch: int) -> bool:
        """Whether that epoch can never commit again. Once true of a record, it is true of all later ones."""
        if self.state in FINAL_STATES:
            return True
        if (self.runner and self.runner.epoch == epoch) or (self.trial and self.trial.epoch == epoch):
            return False
        return epoch <= self.last_epoch and all(each.placement.epoch != epoch for each in self.trials)

    def may_have_lost(self, checkpoint: Checkpoint) -> bool:
        """Whether it may be a later save from before a recovery. The first save after one rules that out."""
        is_earlier_era = checkpoint.epoch // EPOCHS_PER_ERA < self.last_epoch // EPOCHS_PER_ERA
        if not is_earlier_era or self.state in FINAL_STATES:
            return False
        known = self.checkpoint
        return known is None or (checkpoint.epoch >= known.epoch and checkpoint.number > known.number)

    def has_outlived(self, checkpoint: Checkpoint) -> bool:
        """Whether the checkpoint is not the saved one and never can be: the only licence to delete a copy.

        Once true of a record, it is true of all later ones, so a late or repeated record is harmless.
        Only a recovery of the ledger breaks that.
        """
        if self.state in FINAL_STATES:
            return self.export is None or checkpoint != self.checkpoint
        if self.saved:
            if checkpoint == self.saved.checkpoint:
                return False
            if checkpoint.number <= self.saved.checkpoint.number:
                return True
        if checkpoint in (drafts := self.drafts):
            return False
        if any(checkpoint.epoch == each.epoch and checkpoint.number < each.number for each in drafts):
            return True
        return self.has_closed(checkpoint.epoch) and not self.may_have_lost(checkpoint)


class Stamp(Struct, frozen=True, array_like=True):
    """A place in the ledger, signed by a broker. `sequence` rises with every write, across terms."""

    sequence: int
    term: str  # random, so that a ledger that went back in time cannot make the same one again
    mac: str = field(name="seal")
