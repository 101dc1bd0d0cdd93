"""What became of each job's time, kept from outside whichever policy runs it."""

from dataclasses import dataclass, field
from enum import StrEnum
from math import inf

from drills.eligibility import Life, eligible_times
from drills.trace import Batch, Task


class Part(StrEnum):
    PAUSES = "pauses"
    REDONE = "redone work"
    DETECTION = "detection"
    SLOT = "waiting for a slot"
    FETCHING = "fetching"
    PREPARING = "preparing"
    STRANDED = "stranded"
    HOST_PAUSED = "host paused"
    ENDS = "start and end"


@dataclass(slots=True, eq=False)
class Account:
    batch: Batch
    task: Task
    submitted_at: float
    started_at: float | None = None
    saves: int = 0
    saving_seconds: float = 0.0  # from each safe point to its commit
    eligible_at: float | None = None
    finished_at: float | None = None
    kept: float = 0.0  # seconds of work; brought up to date when a run stops or is cut short


@dataclass(slots=True)
class Restore:
    cause: str  # of the outage, or "move"
    outage_at: float
    down_seconds: float
    redone_seconds: float
    stranded: bool


@dataclass(slots=True)
class Hour:
    lost: dict[Part, float] = field(default_factory=lambda: dict.fromkeys(Part, 0.0))
    job_seconds: float = 0.0
    busy: dict[str, float] = field(default_factory=dict)  # by campus, in slot seconds
    lent: dict[str, float] = field(default_factory=dict)
    link_use: dict[str, float] = field(default_factory=dict)  # mean, over the budget


class Accounts:
    def __init__(self) -> None:
        self.jobs: list[Account] = []
        self.restores: list[Restore] = []
        self.exposures: list[tuple[str, float, float]] = []  # cause, when, seconds until two labs again
        self.hours: list[Hour] = []
        self.lent: list[tuple[float, int]] = []  # the slots from each time on
        self.saves = 0
        self.kept_in_window = 0.0  # job seconds, up to the end of submissions
        self.lent_in_window = 0.0  # slot seconds, likewise

    def hour(self, now: float) -> Hour:
        index = int(now // 3600)
        while len(self.hours) <= index:
            self.hours.append(Hour())
        return self.hours[index]

    def lose(self, part: Part, seconds: float, now: float) -> None:
        self.hour(now).lost[part] += seconds

    def find_eligible_times(self) -> None:
        lives = [
            Life(job.submitted_at, _or_never(job.started_at), _or_never(job.finished_at)) for job in self.jobs
        ]
        for job, at in zip(self.jobs, eligible_times(lives, self.lent), strict=True):
            job.eligible_at = at if at < inf else None


def _or_never(time: float | None) -> float:
    return inf if time is None else time
