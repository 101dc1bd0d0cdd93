"""A run's record: one JSON object a line, in the order of `at`. drills/README.md describes it.

Times are Unix times. What the pool said is kept as it came, so that a checker depends on no type of ours.
"""

import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, Protocol, TypeAlias, TypeVar

import msgspec
from msgspec import Struct, field

from drills.scenario import Action
from drills.trace import Task

ERASED = "erased"  # the cause of the wipe that follows a shutdown in such a lab
RECORD_FILE = "record.jsonl"
E = TypeVar("E")
Json: TypeAlias = dict[str, Any]


class NodeEntry(Struct, frozen=True):
    name: str
    role: str
    campus: str
    lab: str | None
    slots: int
    address: str
    dir: str
    is_erased: bool = False  # at each boot


class Entry(Struct, frozen=True, kw_only=True, tag_field="event", tag=str.lower):
    at: float = field(default_factory=time.time)


class Begin(Entry, frozen=True):
    """The pool is ready. The scenario's times count from here."""

    scenario: str
    seed: int
    duration: float
    network: str  # in words, what is enforced
    nodes: list[NodeEntry]
    budgets: dict[str, float]  # by campus or lab, the bytes a second that the pool may use each way
    sentinels: str | None = None  # the class of jobs by which stalls are timed, if not all


class Submit(Entry, frozen=True):
    """One attempt. It is repeated with the same key until `id` is given."""

    sent: float
    user: str
    key: str
    kind: str
    tasks: tuple[Task, ...]
    id: str | None
    jobs: list[str]
    error: str
    rewrite_rate: float = 0.0  # bytes a second


class Status(Entry, frozen=True):
    """Written when it differs from the job's last one."""

    sent: float
    job: str
    view: Json


class Output(Entry, frozen=True):
    sent: float
    job: str
    offset: int
    data: bytes  # of stdout
    length: int
    final: bool
    is_awaited: bool = True  # false if a large run's client asked only once the job was over


class History(Entry, frozen=True):
    job: str
    instances: list[Json]


class Withdraw(Entry, frozen=True):
    """The runner is about to cancel a job of the backlog that has not started."""

    job: str


class Answer(Entry, frozen=True):
    job: str
    problem: str  # empty if the job succeeded, and its output and results are right
    starts: dict[int, float] = {}  # by epoch, when the job says that it was running
    worked: float | None = None  # seconds of kept work that it did within the scenario's duration


class Fault(Entry, frozen=True):
    """Written just before a fault begins, and just before it ends."""

    begins: bool
    action: Action
    cause: str
    nodes: tuple[str, ...]


class Lent(Entry, frozen=True):
    slots: int  # on hosts that are under no fault


class Probe(Entry, frozen=True):
    """A submission that was sent as a server's fault began has been acknowledged."""

    fault_at: float
    id: str


class Links(Entry, frozen=True):
    bytes: dict[str, tuple[int, int]]  # by campus or lab, all that has gone out and come in


class Cores(Entry, frozen=True):
    """The whole machine's clock ticks so far. Jobs run on idle CPU, so a busy machine inflates lost time."""

    idle: int
    total: int


class Crash(Entry, frozen=True):
    """A node ended by itself."""

    node: str
    code: int | None  # only its parent can know
    lost_its_vault: bool = False  # to a fault, so it was meant to end


class Erred(Entry, frozen=True):
    """A node logged an unexpected error, and went on."""

    node: str
    line: str


class End(Entry, frozen=True):
    """The jobs are over or out of time. The nodes are still there."""


Event: TypeAlias = (
    Begin
    | Submit
    | Status
    | Output
    | History
    | Withdraw
    | Answer
    | Fault
    | Lent
    | Probe
    | Links
    | Cores
    | Crash
    | Erred
    | End
)
Hook: TypeAlias = Callable[[Event], None]


class Writer(Protocol):
    def write(self, event: Event, /) -> None: ...


class Recorder:
    """`hook` sees every event in order, on a thread of its own. What it raises, `close` raises."""

    def __init__(self, folder: Path, hook: Hook | None = None) -> None:
        self._file = (folder / RECORD_FILE).open("wb", buffering=0)
        self._hook = hook
        self._thread = ThreadPoolExecutor(1)
        self._failure: BaseException | None = None

    def write(self, event: Event) -> None:
        self._file.write(msgspec.json.encode(event) + b"\n")
        if self._hook:
            self._thread.submit(self._hook, event).add_done_callback(self._note_failure)

    def close(self) -> None:
        self._thread.shutdown()
        self._file.close()
        if self._failure:
            raise self._failure

    def _note_failure(self, call: Future[None]) -> None:
        self._failure = self._failure or call.exception()


def read_record(folder: Path) -> list[Event]:
    return msgspec.json.Decoder(Event).decode_lines((folder / RECORD_FILE).read_bytes())


def record_named(folder: str) -> list[Event]:
    """As the type of a command's argument, so that a wrong folder is a usage error."""
    try:
        events = read_record(Path(folder))
    except OSError as error:
        raise ValueError(f"{error.filename}: {error.strerror}. Name the folder that a run wrote.") from None
    except msgspec.DecodeError as error:
        raise ValueError(f"{folder}/{RECORD_FILE} is not a run's record: {error}.") from None
    if len(only(Begin, events)) != 1:
        raise ValueError(f"{folder}/{RECORD_FILE} does not say how a run began.")
    return events


def only(kind: type[E], events: list[Event]) -> list[E]:
    return [event for event in events if isinstance(event, kind)]
