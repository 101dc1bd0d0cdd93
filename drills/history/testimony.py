"""What the witness saw: one JSON object a line, in files beside the runner's record.

The pool answered each request at some moment between `sent` and `at`.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import TypeAlias

import msgspec
from msgspec import Struct

from drills.record import Entry, Fault, History, Json, Output, Status

WITNESS_FILE = "witness.jsonl"
UNKNOWN = "unknown"  # the code of a request that got no answer
UNDECIDED = (UNKNOWN, "unavailable")
Heads: TypeAlias = tuple[tuple[int, str], tuple[int, str]]  # length and digest of stdout and stderr


class Attempt(Entry, frozen=True):
    """One submission to one broker. The job's name is its key."""

    sent: float
    key: str
    id: str | None
    code: str = ""
    message: str = ""


class Cancelled(Entry, frozen=True):
    job: str


class Refusal(Entry, frozen=True):
    """A request about a job that the pool had acknowledged was answered with a final error."""

    request: str
    code: str
    message: str


class Listing(Entry, frozen=True):
    """All of one user's submissions, when the run is over."""

    user: str
    jobs: list[Json]


class Unanswered(Entry, frozen=True):
    """The witness gave up on its last requests, two minutes after the run."""

    what: str


class Charged(Entry, frozen=True):
    """What `usage` said when the run was over. Asking earlier would make the leader store its counts."""

    slot_seconds: dict[str, float]  # by user


class Copy(Struct, frozen=True):
    """A version in a host's store, read whole."""

    job: str
    number: int
    problem: str = ""
    heads: Heads | None = None
    chain: str | None = None  # the last link of output that the standard job's state remembers
    epoch: int | None = None  # that made it


class Survey(Entry, frozen=True):
    """All that a host's disk had of one job, or with None of every job."""

    sent: float
    host: str
    job: str | None
    copies: list[Copy]
    unchanged_since: float | None = None  # given by a machine that cannot see which holders `status` names


class Stored(Entry, frozen=True):
    """A host's agent noted, outside the pool, that it had verified and synced that checkpoint."""

    host: str
    job: str
    number: int
    epoch: int  # a discarded trial's capture may have the same number


class Drain(Entry, frozen=True):
    """Written just before the undrain."""

    hosts: tuple[str, ...]
    acknowledged: float
    emptied: float | None  # when `drain --wait` said so
    is_listed: bool


class Backup(Entry, frozen=True):
    """What a broker showed that was restored from the backup which began at `sent`."""

    sent: float
    problem: str
    outputs: dict[str, bytes]  # each job's stdout


class Certificates(Entry, frozen=True):
    """Every node's was made old at `sent`."""

    sent: float
    still_old: list[str]


class Shelved(Entry, frozen=True):
    """The brokers whose disks had the last segment of a job's stdout, just after a status showed it."""

    sent: float
    job: str
    brokers: list[str]


class ReadBack(Entry, frozen=True):
    """A finished job's output and result, asked of one broker."""

    sent: float
    broker: str
    job: str
    stdout: bytes
    problem: str


class Stock(Entry, frozen=True):
    """Of finished jobs' shelves: when the brokers had said that no vault lags, or the run was over."""

    sent: float
    is_last: bool
    jobs: int
    lacking: list[tuple[str, str]]  # broker and job
    surplus: list[tuple[str, str]]


class Rot(Entry, frozen=True):
    """Written just after a bit was flipped in each of a shelf's files."""

    shelf: str
    brokers: list[str]


class Story(Entry, frozen=True):
    """One user's round of submitting, fetching and removing."""

    name: str
    problem: str


class Signalled(Entry, frozen=True):
    """One process of that epoch was sent a signal from outside. The rest is how its job ended."""

    job: str
    epoch: int
    what: str
    state: str
    stdout: str  # a whole run prints its epoch, and nothing else


class Resumed(Entry, frozen=True):
    """A job that keeps each line that it prints was cancelled, and a new one resumed from its checkpoint."""

    job: str
    committed: bytes  # its stdout
    fetched: bytes  # the lines in its checkpoint
    printed: bytes  # by the new job
    kept: bytes  # the lines that the new job had at its end
    problem: str


class Gathered(Entry, frozen=True):
    """A job read the results of a sweep, of which one job had failed and was rerun."""

    job: str
    problem: str
    state_after_failure: str = ""
    parent_was_removed: bool = False  # which its owner tried at that time
    parents_ended_at: float = 0.0
    started_at: float = 0.0
    made: Sequence[str] = ()  # the lines of its parents' results, as fetched
    read: Sequence[list[str]] = ()  # those that it found, at each look


class Marked(Entry, frozen=True):
    """A job whose inputs, software and data each had a mark, and a child that read its results."""

    jobs: Sequence[str]
    campuses: Sequence[str]  # that the first asked for
    marks: Sequence[str]
    problem: str
    restores: int = 0


class Sighting(Entry, frozen=True):
    host: str
    where: str  # "disk" or "memory" for a mark, and "log" or "relay ADDRESS" for a job's id
    what: str


class Hold(Entry, frozen=True):
    """Written just before the release."""

    sent: float
    job: str
    acknowledged: float


class AskedSave(Entry, frozen=True):
    """`save` succeeded. Just before, that epoch had shown `live` at that offset of its stdout."""

    sent: float
    job: str
    epoch: int
    offset: int
    live: bytes
    number: int  # of the checkpoint that `status` then showed
    committed: int  # and the length of stdout


class Revoked(Entry, frozen=True):
    """A new user was given a token, which was then revoked."""

    user: str
    worked: bool
    works: bool  # at once, or at the end of the run
    acts: list[str]  # that the audit log has for that user


class Decay(Entry, frozen=True):
    """Written just before bits are flipped in what a host keeps of a job."""

    host: str
    job: str


class Printed(Entry, frozen=True):
    """New lines in the stdout of one instance, read on its host, whether or not they were ever committed."""

    host: str
    file: int  # numbers the instances, in the order in which they were found
    text: str


class Fate(Entry, frozen=True):
    """The end of a job that draws its exit code at random, prints it last, and asks to be notified."""

    job: str
    state: str
    exit_code: int | None
    result: str | None  # of one that succeeded, which should be its last line


class Notified(Entry, frozen=True):
    """A POST to the pool's webhook."""

    id: str
    job: str
    state: str
    reason: str


class MetParked(Entry, frozen=True):
    """The job was on its stopping host's disk when it was about to be held or cancelled."""

    job: str
    verb: str


_OfVaults: TypeAlias = Shelved | ReadBack | Stock | Rot | Story
_OfErrands: TypeAlias = (
    Drain | Backup | Certificates | Signalled | Hold | Decay | Charged | Resumed | Gathered | Unanswered
)
_OfReads: TypeAlias = Attempt | Cancelled | Refusal | Listing | Survey | Stored | Status | Output
_OfLines: TypeAlias = Printed | Fate | Notified | MetParked | History
Testimony: TypeAlias = (
    _OfReads | Fault | Marked | Sighting | _OfErrands | _OfVaults | _OfLines | AskedSave | Revoked
)


def read_testimony(folder: Path) -> list[Testimony]:
    """Takes in surveys and faults from other machines, as witness-ANYTHING.jsonl."""
    decoder = msgspec.json.Decoder(Testimony)
    files = sorted(folder.glob("witness*.jsonl"))
    return [entry for file in files for entry in decoder.decode_lines(file.read_bytes())]
