"""What a host and its site controller say to each other, over one websocket. See docs/protocol.md.

Reports and orders describe states, not steps, so any of them may be repeated or arrive late.
The commonest omit their defaults, which are therefore part of the protocol.
"""

from enum import StrEnum
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct, field, msgpack

from tidepool.model.fleet import Offer, Peer, Room
from tidepool.model.hardware import Cards
from tidepool.model.ids import Address, Digest, HostName, JobId, LabName, RunId, Ticket
from tidepool.model.job import (
    Checkpoint,
    CommittedSave,
    Ending,
    JobRecord,
    Proposal,
    SegmentReceipt,
    Stamp,
    Stream,
)
from tidepool.model.live import Question
from tidepool.model.rows import Row
from tidepool.model.spec import JobSpec, Origin, Resources

BUSY_BEAT_SECONDS = 1.0  # for a host with an instance or a copy
IDLE_BEAT_SECONDS = 4.0
SILENCE_SECONDS = 2.0  # how late a beat, or the answer to one, may be
DEPUTY_SPREAD_SECONDS = 60.0  # over which the hosts of a campus connect to its deputy, at most
WATCH_SECONDS = 90.0  # for which `WakeHosts` keeps its receiver awake
HANDSHAKES_A_SECOND = 50  # take about a tenth of a controller's core


def handshake_seconds(hosts: int) -> float:
    return min(hosts / HANDSHAKES_A_SECOND, DEPUTY_SPREAD_SECONDS)


SMALL_DRAFTS_BYTES = 64 * 2**20  # which a host keeps even with no memory to spare, or after a reclaim
UNGRANTED_RATE = 1 << 20
OVERLAPS = "overlaps"  # the feature of a host that understands `Prepare.awaits_copy`
HANDS_IN = "hands_in"  # and of one that understands `Ask.hand_in`
STOCKING = "stock"  # the id by which an `Abort` ends a prefetch
ANY_RATE = 1 << 60
MAX_TAIL_BYTES = 64 * 1024
CRAWL_SECONDS = 1.0  # over which a target measures a transfer's speed
CRAWL_FACTOR = 4  # it reports one that is so many times slower than was granted


class Message(Struct, frozen=True, tag=True):
    pass


class Phase(StrEnum):
    PREPARING = "preparing"
    READY = "ready"  # a candidate: it has a slot and a private, verified directory
    RUNNING = "running"
    FINISHING = "finishing"  # the command has ended and the slot is free; results are on their way
    ENDED = "ended"


class Ahead(Struct, frozen=True, array_like=True):
    """A job's record with what a controller has added to its line without a broker. See site/seals.py."""

    encoded: bytes
    mac: str

    @property
    def record(self) -> JobRecord:
        return msgpack.decode(self.encoded, type=JobRecord)


class SealedCapture(Struct, frozen=True, array_like=True):
    """A capture's proposal, which a host keeps with its copy for a later controller. See site/seals.py."""

    encoded: bytes
    mac: str


class InstanceReport(Struct, frozen=True, omit_defaults=True):
    ticket: Ticket
    phase: Phase
    origin: Checkpoint | None  # what it was prepared from; None for the inputs
    epoch: int = 0  # 0 until it is granted one
    ran_seconds: float = 0.0
    proposal: Proposal | None = None
    ending: Ending | None = None  # set exactly when it has ended
    trouble: str = ""  # why its latest capture failed, until one succeeds
    draft: Proposal | None = None  # the one so given up, which a new controller may yet have to save
    uploading: int = 0  # bytes of output or results that want a `SetResultRate`
    paused_seconds: float = 0.0  # of its agent's whole run, which `ran_seconds` leaves out
    is_declined: bool = False  # `trouble` names something that the job holds, and a snapshot cannot
    is_restoring: bool = False  # its processes are still being made from a snapshot
    stopped_seconds: float = 0.0  # since `ran_seconds` came to a stand
    growth: int = 0  # bytes that its state has gained since its latest capture
    cramped_captures: int = 0  # snapshots that found no room
    shared_seconds: float = 0.0  # see `ResourceUse`
    is_extra: bool = False  # it is one of the latecomers without which its host's jobs would share no cores
    awaited: str = ""  # names the processes that have outlived its command
    grown: Resources | None = None  # what its host has raised its limits to, until its record has that
    stays_stopped: bool = False  # for its last save, at a limit or a reclaim
    receipts: tuple[SegmentReceipt, ...] = ()  # for output that its drafts carried, once the vault has it
    due_in: float | None = None  # seconds until its next capture, if it has an order for that


class Parked(Struct, frozen=True):
    """A runner's last capture, which its stopping agent wrote to its own disk. It is one of `copies`."""

    checkpoint: Checkpoint
    ran_seconds: float
    follows: Checkpoint | None = None  # the capture before it, if the ledger had yet to decide that
    proposal: Proposal | None = None  # once the agent's next run knows that the vault has its output


class Holding(Message, frozen=True, omit_defaults=True):
    """Everything that a host has of one job. Listing a copy vouches that it is whole, verified and synced.

    It is sent whenever it changes, except when the only change is that outlived copies were deleted.
    """

    job: JobId
    run: RunId
    sequence: int  # one counter for all of a run's reports
    instance: InstanceReport | None = None
    copies: tuple[Checkpoint, ...] = ()
    # A runner's own captures, and drafts. They can be sent on, but count as no copy and start no job.
    in_memory: tuple[Checkpoint, ...] = ()
    lost_save: CommittedSave | None = None  # of one of `copies`, if a recovered ledger has only earlier ones
    disk: int = 0  # that `copies` take
    largest: int = 0  # the disk that one of them would take alone
    recall: str | None = None  # the latest `Ask.recall` that it has obeyed
    parked: Parked | None = None
    is_checking: bool = False  # it has more copies from an earlier run, which it has yet to verify
    ahead: Ahead | None = None  # the latest that it was told, until the ledger's record has caught up
    uploading: int = 0  # bytes of its copies' output that want a `SetResultRate`
    receipts: tuple[SegmentReceipt, ...] = ()  # for the output that `Ask.hand_in` had it upload
    unwritten: tuple[Checkpoint, ...] = ()  # those of `in_memory` for which a `Persist` has failed
    row: Row | None = None  # of its sweep's table, as its instance here has read it
    sealed: tuple[SealedCapture, ...] = ()  # of the copies that may yet be saved

    @property
    def proposal(self) -> Proposal | None:
        return self.instance.proposal if self.instance else None


class Vitals(Message, frozen=True, omit_defaults=True):
    """Sent when a slot is taken or freed, lending changes, or a figure has moved by a twentieth."""

    sequence: int
    room: Room
    lending: bool = True
    fit: bool = True  # False if the sandbox cannot start
    reason: str = ""  # why it is not lending or not fit
    writes_left: int | None = None  # of `Offer.daily_writes`, before it stops lending
    damaged: int = 0  # how often this run has found something damaged on its disk
    damage: str = ""  # the latest
    written: int = 0  # bytes, to its disk in the last 24 hours
    unused_memory: int = 0  # of what its jobs were promised, which captures and drafts may borrow
    errors: int = 0  # unexpected ones that this run has met in its work for jobs
    is_cut_off: bool = False  # it needs the vault, and no broker answers it
    reason_code: str = ""  # see `HostReason`
    is_leaving: bool = False  # its agent is stopping, and heeds `Stay`
    reboots: bool = False  # it is leaving because its machine does
    back_in: float = 0.0  # seconds from its leaving; 0 if it does not expect to be back
    core_share: float = 1.0  # of the cores that its running jobs asked for, while they share them


class Hello(Message, frozen=True):
    """A host's first message. It lists everything that the host has.

    The controller aborts its own jobs' `transfers`, since no link is booked for them, and orders again any
    that it still wants. The host reports on every connection that has had a hello.
    """

    run: RunId
    port: int  # where peers reach it, at the address that it connects from
    offer: Offer
    vitals: Vitals
    holdings: tuple[Holding, ...]
    generation: int  # the highest that it has been welcomed with
    stamp: Stamp | None  # the highest that it has seen
    transfers: tuple[tuple[JobId, str], ...] = ()  # under way, by job and id
    advertise: Address | None = None  # where peers reach it instead
    brokers: tuple[Address, ...] = ()  # for a controller that was off while they were replaced
    own_address: Address | None = None  # on its side of any NAT
    ends: dict[JobId, int] = {}  # the epochs in which it has lately seen saved jobs end
    ends_since: int = 0  # the ledger's sequence from which it has all of those, if it knows
    versions: dict[JobId, int] = {}  # of the records of the jobs that it only holds, which need no repeating
    cards: Cards = ()


class Beat(Message, frozen=True, omit_defaults=True):
    """The controller answers with one of its own, if asked. Answers are a large part of its work."""

    next_in: float = BUSY_BEAT_SECONDS
    wants_answer: bool = True
    stamp: Stamp | None = None  # now and then in an answer: the latest, for the host to keep


class TransferFault(StrEnum):
    FULL = "full"  # the target has no room
    UNREACHABLE = "unreachable"  # neither the peer nor a relay answered
    BAD_SOURCE = "bad_source"  # the source lacks the checkpoint, or what it sent did not verify
    NO_BASE = "no_base"  # the source holds only a delta, and the target lacks what that builds on
    BROKEN = "broken"
    BUSY = "busy"  # said for the host by its controller, whose links have no room for it


class TransferFailed(Message, frozen=True):
    """Success needs no message: the target's holding lists the copy."""

    job: JobId
    id: str
    fault: TransferFault
    needs: int = 0  # if it broke only by outgrowing its order: a size that is enough for the rest
    allowed: int = 0  # with BUSY: it goes on, but no faster than this. ANY_RATE lifts that.
    is_measured: bool = False  # `allowed` is all that the network carries, as the target found
    is_queued: bool = False  # with BUSY and nothing allowed: its controller says when its turn has come


def crawl_report(order: "Transfer", granted: int, size: int, waited: float) -> TransferFailed | None:
    """For a target that got `size` bytes in CRAWL_SECONDS, of which it `waited` so long for the network."""
    if waited < CRAWL_SECONDS / 2 or CRAWL_FACTOR * size >= granted * waited:
        return None
    rate = max(1, int(size / waited))
    return TransferFailed(order.job, order.id, TransferFault.BUSY, allowed=rate, is_measured=True)


class Rendezvous(Struct, frozen=True):
    """How the two hosts that get it find each other."""

    token: Annotated[str, Meta(pattern="^[0-9a-f]{32}$")]
    relay: Address | None = None  # both dial that; or else they dial each other


class Welcome(Message, frozen=True):
    """A controller's first message to a host that it serves."""

    generation: int
    controllers: tuple[Address, ...]
    brokers: tuple[Address, ...]  # for the vault
    stamp: Stamp | None = None  # of the write that made that generation, to show to a ledger that lacks it
    sparing: bool = False  # it has so many hosts that only every second busy beat should ask for an answer
    # The controller that would take over, to keep an idle connection to.
    deputy: Address | None = field(default=None, name="standby")
    near_brokers: tuple[Address, ...] = ()  # on the host's own campus, and so to be preferred
    deputy_within: float = DEPUTY_SPREAD_SECONDS  # over which the campus's hosts are to connect to it
    inside: dict[Address, Address] = {}  # where the campus's own servers listen, by what they advertise
    can_save: bool = False  # not if it or the leader is of 0.4.0, and would forget a snapshot's platform
    is_alone: bool = False  # it has no broker, so the host goes on looking for a controller that has
    is_erased: bool = False  # each boot empties the host's disk


class InHand(Message, frozen=True):
    """Sent only on an idle connection to a deputy, for each capture: it then knows whom to summon first."""

    job: JobId
    checkpoint: Checkpoint


class Summons(Message, frozen=True):
    """Sent only on an idle connection to a deputy: it has been given the campus, and asks for a hello."""


class TurnAway(Message, frozen=True):
    """Sent in place of a welcome, or as the last message on a connection."""

    reason: str
    try_instead: Address | None = None
    needs_person: bool = False  # revoked, or a clone: `reason` names the remedy
    revoked: bool = False  # the ledger's word, so the host stops its instances


class News(Message, frozen=True, omit_defaults=True):
    """The ledger's word on a job. Only this starts, promotes or stops an instance, or deletes a copy."""

    job: JobId
    record: JobRecord | None  # None: removed for good, unless it `may_return`
    stamp: Stamp
    is_surplus: bool = False  # the holders that it names have vouched, and this host's disk is wanted
    may_return: bool = False  # a broker that was given up may have its record: stop it, but keep its copies
    seen: tuple[RunId, int] | None = None  # with `is_surplus`: the `Holding` by which that was decided
    ahead: Ahead | None = None  # it can start a trial and outlive a draft in memory, and nothing else
    is_alone: bool = False  # the controller has no broker, so captures are not to wait for the vault


class Prepare(Message, frozen=True):
    """Take a slot and make a candidate: from the local copy of `record.saved`, or else from the inputs."""

    job: JobId
    record: JobRecord
    spec: JobSpec
    nearby: tuple[Peer, ...] = ()  # hosts that were told to share the inputs
    input_rate: int | None = None
    # If not, no uplink is booked: a large bundle that is neither cached nor `nearby` ends it with BAD_COPY.
    from_vault: bool = True
    # If set, it makes no candidate. It has this long to fetch the software, and then answers `Stocked`.
    stock_seconds: float = 0.0
    lone_rate: int = 0  # its slot's part of its lab's budget, for uploads that no controller paces
    rendezvous: Rendezvous | None = None  # with the first of `nearby`
    borrowed_disk: int = 0  # of its `disk`, which copies take. It is stopped if it comes to need that.
    may_share: bool = False  # it has lost its host, and need not have a slot of its own: see sharing.py
    draft: Proposal | None = None  # start from the local copy of this instead, which makes it a trial
    awaits_copy: bool = False  # that copy is still on its way, and is read as it comes
    row: Row | None = None  # as a `Holding` had it, so that the vault need not be asked


class Stocked(Message, frozen=True):
    job: JobId
    arrived: bool  # the job's software is in the host's cache


class ShareInputs(Message, frozen=True):
    """Let that host read that bundle, if it is still in the cache."""

    job: JobId
    bundle: Digest
    host: HostName
    guest: Peer | None = None  # that host
    rendezvous: Rendezvous | None = None


class SetResultRate(Message, frozen=True, tag="Drain"):
    """The rate for the upload in hand, of results or output. Until it is told, a host trickles it."""

    job: JobId
    rate: int


class Export(Message, frozen=True):
    """Upload that copy's files to the vault. The host gives up unless this is repeated every few seconds."""

    job: JobId
    id: str
    checkpoint: Checkpoint
    rate: int


class ExportEnded(Message, frozen=True):
    """It answers each repeat too."""

    job: JobId
    id: str
    origin: Origin | None
    trouble: str = ""  # for the job's owner, if it failed
    for_good: bool = False  # no host would do better


class Discard(Message, frozen=True):
    """Give up a candidate that has no epoch, or a trial. A runner ignores it."""

    job: JobId
    ticket: Ticket


class Due(Message, frozen=True, omit_defaults=True):
    """A checkpoint is wanted `after` seconds from now. A later order for the same number replaces it."""

    job: JobId
    epoch: int
    number: int  # of the wanted checkpoint; ignored once that has been captured
    after: float
    interval: float  # the job's current interval, which tells whether an early safe point is worth taking
    whole: bool = False  # the capture is to hold everything, since no holder in reach has a base for it
    most_output: int = 0  # if set, so much waiting output brings it forward
    # A peer has this draft, so the runner may free its pages, and hold only what changes after it.
    builds_on: Checkpoint | None = None
    # If set, why the job is to move or be held. Its instance ends with the capture, if that is made soon.
    stops_for: str = ""


class Transfer(Message, frozen=True, omit_defaults=True):
    """Sent to both ends, as an order and a permission. A repeat may change the rate."""

    job: JobId
    id: str
    checkpoint: Checkpoint
    source: Peer
    target: Peer
    size: int  # expected on the wire: the delta if the target has the checkpoint before it, or else the whole
    rate: int
    # The most that the job's directory may hold. The target refuses a larger checkpoint, and breaks off a
    # push that outgrows `size`. A controller that would not order the rest leaves it 0, and neither is done.
    limit: int = 0
    in_memory: bool = False  # the target keeps it as a draft, and writes nothing
    priority: int = 0  # this and its age in seconds place it in the queues of another campus's links
    age: float = 0.0
    wanted_rate: int = (
        0  # another campus that has slowed it books up to this, but sends no faster than `rate`
    )
    rendezvous: Rendezvous | None = None  # a host refuses an order that has none
    sealed: SealedCapture | None = None  # for the target, unless the checkpoint is saved


class Persist(Message, frozen=True):
    """Write that draft to the disk. The holding then lists it as a copy, or else as `unwritten`."""

    job: JobId
    checkpoint: Checkpoint


class Stay(Message, frozen=True):
    """To a host that `is_leaving`: wait so long, since the job is to be saved elsewhere. 0: it is awaited."""

    job: JobId
    seconds: float
    is_erased: bool = False  # so its own disk is of no use
    works_on: bool = False  # no host could take the job yet, so it need not be stopped meanwhile


class Abort(Message, frozen=True):
    job: JobId
    id: str


class Ask(Message, frozen=True):
    """Send your holding of this job, even if it is empty."""

    job: JobId
    recall: str = ""  # if set, every `News.is_surplus` decided so far is void, whenever it may arrive
    hand_in: Checkpoint | None = None  # also upload the output that this copy carries


class AskTail(Message, frozen=True):
    """Send the end of what that instance has written to the stream past `after`, for `logs --live`."""

    job: JobId
    id: str
    epoch: int
    stream: Stream
    after: int  # an offset in the job's whole stream, usually its committed length


class Tail(Message, frozen=True):
    """Not committed, and for people's eyes only. It is empty if the host does not run that epoch."""

    job: JobId
    id: str  # of the question
    offset: int  # of `data`; past the offset asked for if there were more than MAX_TAIL_BYTES
    data: bytes


class Inspect(Message, frozen=True):
    """Show that instance's processes or files as they are now. Only for a host with `Offer.can_inspect`."""

    job: JobId
    id: str
    epoch: int
    question: Question


class Inspected(Message, frozen=True):
    job: JobId
    id: str  # of the question
    answer: bytes  # a packed `live.Answer`, which controllers need not read


class Sleeper(Struct, frozen=True):
    name: HostName
    cards: Cards


class WakeHosts(Message, frozen=True):
    """From the broker alone. Run the command for each of those, if any, and stay awake to do so again."""

    lab: LabName
    command: str
    hosts: tuple[Sleeper, ...]


JobReport: TypeAlias = Holding | TransferFailed | Tail | Inspected | ExportEnded
JobOrder: TypeAlias = (
    News
    | Prepare
    | ShareInputs
    | SetResultRate
    | Discard
    | Due
    | Transfer
    | Persist
    | Stay
    | Abort
    | Ask
    | AskTail
    | Inspect
    | Export
    | WakeHosts
)
FromHost: TypeAlias = Hello | Beat | InHand | Vitals | Stocked | JobReport
ToHost: TypeAlias = Welcome | Summons | TurnAway | Beat | JobOrder
