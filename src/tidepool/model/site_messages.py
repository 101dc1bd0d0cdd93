"""What a site controller and the leading broker say to each other. See docs/protocol.md."""

from collections.abc import Iterator
from typing import TypeAlias

from msgspec import Struct, field

from tidepool.model.fleet import CampusPlan, HostInfo
from tidepool.model.host_messages import Beat, JobOrder, JobReport, Message
from tidepool.model.ids import Address, CampusName, HostName, JobId, LabName, Ticket
from tidepool.model.job import (
    Checkpoint,
    CommittedSave,
    Ending,
    JobRecord,
    JobState,
    Outcome,
    Placement,
    Proposal,
    Stamp,
    Trial,
)
from tidepool.model.network import NetworkReport
from tidepool.model.revocations import Revocation
from tidepool.model.spec import JobSpec, Origin, Resources

MOST_MISFITS = 8  # on one campus
MOST_WHY = 300  # characters, in a trial's part of a record
VIGIL_PATH = "/vigil"  # on every broker, for nothing but a controller's beats
SITE_BEAT_SECONDS = 0.5
SITE_SILENCE_SECONDS = 2.0  # after this, either end gives the connection up
# Each counts silence in its own beats, so that time for which it was itself paused or busy does not count.
SILENT_BEATS = round(SITE_SILENCE_SECONDS / SITE_BEAT_SECONDS)


class Save(Message, frozen=True):
    """Commit a checkpoint and its output. Each of `holders` has itself vouched for it."""

    proposal: Proposal
    holders: tuple[HostName, ...]
    age: float = 0.0  # seconds since its safe point
    sent_at: float | None = None  # at the earliest, by the leader's wall clock: it may be read late
    adopts: Ticket | None = None  # the top trial becomes the runner. It captured this, or started from it.


class Skip(Message, frozen=True, tag="Draft"):
    """Let the runner go on to its next checkpoint without saving this one, which becomes its draft."""

    checkpoint: Checkpoint
    age: float | None = None  # seconds since its safe point, if a peer has it
    proposal: Proposal | None = None  # likewise
    keeps_draft: bool = False  # no peer has it, so it only uses up its number. Needs a runner with `SKIPS`.


class Claim(Message, frozen=True):
    """Grant a candidate the next epoch, or promote the trial that has this ticket.

    A trial is a speculative instance. One that ends without having started never displaces the runner.
    """

    host: HostName
    ticket: Ticket
    origin: Checkpoint | None  # the saved checkpoint, unless a trial is to start from `draft`
    on_trial: bool
    ran_seconds: float  # by the runner that is replaced, as far as is known
    why: str  # what became of that runner, for the history
    outcome: Outcome | None = None  # likewise, if its host has said
    behind: float = 0.0  # the seconds of its work that `origin` lacks
    draft: Proposal | None = None  # the latest capture of an instance on the job's line
    draft_age: float = 0.0
    expires_at: float | None = None  # of a move, by the leader's wall clock, since the runner works on
    keeps_draft: bool = False  # the earlier one that a peer has, in case `draft` is lost with this host

    def trial(self, placement: Placement) -> Trial:
        outcome = self.outcome and Outcome(self.outcome.cause, detail=self.outcome.detail[:MOST_WHY])
        return Trial(
            placement,
            self.origin,
            why=self.why[:MOST_WHY],
            outcome=outcome,
            replaced_seconds=self.ran_seconds,
            behind=self.behind,
        )


class SetHolders(Message, frozen=True):
    checkpoint: Checkpoint
    holders: tuple[HostName, ...]
    others: tuple[HostName, ...] = ()  # they have it too, and are kept in mind as former holders are


class Note(Message, frozen=True):
    """Say how an active job stands. The epoch stays open, so a returning runner keeps its job."""

    state: JobState  # queued, running, restoring, stranded or finishing
    reason: str
    void_trial: bool = False
    code: str = ""
    lost_seconds: float | None = None  # since the runner was last heard, if it is lost
    is_cut_off: bool = False  # see `JobRecord`
    is_remark: bool = False  # it gets no answer and leaves the version alone, so no change waits for it
    age: float = 0.0  # seconds for which it was held back


class End(Message, frozen=True):
    """Close the runner's epoch. By the cause, the job then ends, is held, or waits to be restored."""

    epoch: int
    ending: Ending
    ran_seconds: float
    last_resort: bool = False  # no other host could try it, so a kill or a failed start is final
    doubted: bool = False  # the host may be at fault, so the job is tried elsewhere and uses no retry


class Hold(Message, frozen=True):
    reason: str
    code: str = ""


class HandBack(Message, frozen=True):
    """This campus has no slot for a job without a runner or a saved checkpoint. It keeps its turn."""


class Exported(Message, frozen=True):
    """The wanted export is in the vault, or why it is not. With neither, it is being tried again."""

    origin: Origin | None = None
    trouble: str = ""
    for_good: bool = False


class Grow(Message, frozen=True):
    """The runner's host has given it more memory or disk. It is sent only for a spec that allows that."""

    epoch: int
    needs: Resources


class SaveAnswer(Message, frozen=True):
    """To the record's `SaveRequest`."""

    is_saved: bool


class CatchUp(Message, frozen=True):
    """Take in what was added to the job's line without a broker. It commits nothing."""

    ahead: JobRecord


Action: TypeAlias = (
    Save | Skip | Claim | SetHolders | Note | End | Hold | HandBack | Exported | SaveAnswer | Grow | CatchUp
)


class Change(Message, frozen=True):
    """Applied only to that version of the record. Answered with a `JobNews` that has `answers` set.

    A remark is not answered. Nor is a change to a removed job: only a settled job is removed, and its campus
    was sent that record.
    """

    job: JobId
    version: int
    action: Action
    author: int = 0  # new whenever a controller takes up the job, since it then knows no earlier trial


class Borrow(Message, frozen=True):
    """Lend these authors epochs for their jobs, as a `Change` would. Only for a leader that `takes_remarks`.

    Each is answered with a `JobNews`. Like a remark it keeps the version, so no host's record goes stale.
    """

    authors: dict[JobId, int]


class Directory(Message, frozen=True):
    """Changed lines: a campus's own on the way up; the other campuses', and new or revoked hosts, down.

    A line with no offer leaves the last one standing.
    """

    hosts: tuple[HostInfo, ...]


class Heard(Message, frozen=True):
    """A host's report on a job that its own campus does not look after.

    The broker passes it to the campus that does. If none does, it tells the host the news of the job itself.
    """

    host: HostName
    report: JobReport


class Book(Message, frozen=True):
    """Keep a slot on that host for a restore whose copy is on its way. It lapses unless it is repeated."""

    job: JobId
    needs: Resources
    gathers: bool = False  # it does not fit yet, so keep what comes free, and say when it does in `HostInfo`
    copy: int = 0  # the disk that its copy will take besides


class Tell(Message, frozen=True):
    """An order for a host on another campus. The broker passes it on, or drops it."""

    host: HostName
    order: JobOrder | Book
    sender: CampusName | None = None  # what it books ends with that campus's controller


class Invite(Message, frozen=True):
    """That host is making a candidate, and may read the job's inputs. Repeated after each `Assign`.

    It needs no write to the ledger. An uninvited host is refused with `conflict` and asks again, since its
    request may have overtaken this.
    """

    host: HostName
    job: JobId


class Witness(Message, frozen=True):
    """Going up, the stamp that a host has shown, ahead of all else that it said. Going down, the latest."""

    stamp: Stamp
    # Going down, for the controller to keep.
    revocations: tuple[Revocation, ...] = field(default=(), name="withdrawals")
    ends: dict[JobId, int] = field(default_factory=dict)  # going up, its `Hello`'s from before a recovery
    ends_since: tuple[HostName, int] | None = None  # likewise, and whose


class Stranger(Message, frozen=True):
    """A host with the pool's certificate that the directory lacks. It may be sent under any generation."""

    host: HostName
    lab: LabName
    stamp: Stamp | None
    is_astray: bool = False  # or rather, it has called on a controller that does not serve its campus


class Load(Message, frozen=True):
    """How much more a campus will take. Sent when a count changes, and now and then."""

    openings: int  # slots for jobs beyond those that it has been told of, once restores have theirs
    jobs_seen: int  # how many `JobNews` with `dispatched` it has had since its `Assign`
    waiting_restores: int  # that found no slot on any campus
    link_use: dict[str, float]  # by lab or campus name, the share of its budget in use
    last_resort: bool = False  # its saves must cross an uplink that is too thin for them
    uplink_granted: tuple[int, int] = (0, 0)  # to checkpoints, out and in; the vaults keep to what is left
    waiting_moves: int = 0  # off drained or closing hosts, that another campus's slot would serve
    # New jobs for which its free slots lack only disk, and it is making room. None if it never does.
    misfits: tuple[JobId, ...] | None = None
    slots_wanted: int = 0  # on other campuses, for restores whose copies are expected back shortly
    network: NetworkReport = NetworkReport()


class Assign(Message, frozen=True):
    """Gives a campus to this controller, with all that the broker knows. Repeated on each connection."""

    plans: tuple[CampusPlan, ...]  # of every campus
    hosts: tuple[HostInfo, ...]  # every enrolled host of the pool
    jobs: tuple["JobNews", ...]  # every job that this campus looks after
    key: str = ""  # with which the campus's controllers seal a line. A leader of 0.5.1 knows no lines.
    # If so, a job that has no spec has that of the one before it. An array's specs would be most of this.
    shares_specs: bool = False
    takes_remarks: bool = False  # see `Note`. A leader of 0.6.0 would give each a version.

    def each_job(self) -> Iterator["JobNews"]:
        spec = None
        for news in self.jobs:
            spec = news.spec or spec
            yield JobNews(news.record, spec) if self.shares_specs and news.spec is None else news


class Plans(Message, frozen=True):
    plans: tuple[CampusPlan, ...]


class JobNews(Message, frozen=True):
    """Sent for each version. A record that is settled or names another campus is the last of that job."""

    record: JobRecord
    spec: JobSpec | None = None  # given when the campus first hears of the job
    dispatched: bool = False  # it comes from the queue, and takes one of the campus's openings
    answers: int | None = None  # the `Change.version` that this answers
    refusal: str = ""  # why that change was not applied
    reserved: tuple[HostName, ...] = ()  # hosts that the queue keeps for other jobs than this dispatched one


CampusRequest: TypeAlias = Change | Borrow | Directory | Heard | Tell | Invite | Witness | Stranger | Load
CampusOrder: TypeAlias = Assign | Plans | JobNews | Directory | Heard | Tell


class KnownSave(Struct, frozen=True, array_like=True):
    """A job's latest save as a controller last heard of it, for a ledger that may have lost that write."""

    job: JobId
    save: CommittedSave
    holders: tuple[HostName, ...]
    places: dict[HostName, tuple[CampusName, LabName]] = {}  # theirs, as it may have lost their enrolment too
    has_ended: bool = False  # it has failed and awaits its export, or an earlier recovery found it ended
    has_copies: bool = True


class SiteHello(Message, frozen=True):
    address: Address  # where hosts reach this controller
    stamp: Stamp | None  # the highest that it has seen
    # All that it has kept; None if it keeps none.
    revocations: tuple[Revocation, ...] | None = field(default=None, name="withdrawals")
    is_new: bool = False  # it has met no host since it started, so its disk may be as old as the brokers'
    run: str = ""  # new with each start of its process
    saves: tuple[KnownSave, ...] = ()
    was_away: bool = False  # stopped or paused, since a broker last let it in
    own_sequence: int = 0  # of the latest stamp that came with its revocations, and not by a host
    has_relay: bool = False  # always true, and a leader of 0.5.1 looks for it
    inside: Address | None = None  # see `Member`
    is_forwarded: bool = False  # its address is a NAT's
    lacks_list: bool | None = None  # `saves` is from a missing or damaged file. None before 0.5.1.
    listed_until: float = 0.0  # `Saved.at` of the last save that it saw made, so `saves` is no older
    shares_specs: bool = False  # it can read such an `Assign`, unlike 0.5.1
    keeps_offers: bool = False  # that a `Directory` leaves out, unlike 0.6.0


class FromCampus(Message, frozen=True):
    """Dropped whole unless the sender has that campus under that generation."""

    campus: CampusName
    generation: int
    items: tuple[CampusRequest, ...]


class ToCampus(Message, frozen=True):
    campus: CampusName
    generation: int
    stamp: Stamp  # of the write that made all this durable
    items: tuple[CampusOrder, ...]
    wall: float | None = None  # the leader's, so that no two machines' clocks are ever compared


class ControllerAssignment(Message, frozen=True, tag="Posting"):
    campus: CampusName
    generation: int
    address: Address  # of its controller
    yours: bool
    deputy: Address | None = field(default=None, name="standby")  # the controller that would be given it next
    brokers: tuple[Address, ...] = ()  # those that stand on the campus
    reserved: tuple[int, int] = (0, 0)  # of its uplink, out and in, for what brokers and their vaults send
    relay_on: CampusName | None = None  # where its controller stands, if that is connected and has a relay
    is_forwarded: bool = False  # that controller's port, so the campus where it stands is behind NAT


class Roster(Message, frozen=True):
    """Who serves what. Sent first, and again on every change, before the `Assign` that follows from it."""

    postings: tuple[ControllerAssignment, ...]
    controllers: tuple[Address, ...]
    brokers: tuple[Address, ...]
    inside: dict[CampusName, dict[Address, Address]] = field(default_factory=dict)  # see `Welcome`
    can_save: bool = False  # likewise


FromSite: TypeAlias = SiteHello | Beat | FromCampus
ToSite: TypeAlias = Roster | Beat | Witness | ToCampus
