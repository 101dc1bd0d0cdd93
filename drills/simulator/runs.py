"""How far one candidate or instance has got with its job's work."""

from dataclasses import dataclass
from math import inf

from drills.simulator.accounts import Account
from drills.simulator.streams import Stream
from drills.simulator.vaults import Flow, Upload


@dataclass(slots=True, eq=False)
class Run:
    account: Account
    job: str
    ticket: str
    origin: float  # the work that it began with
    asked_at: float
    fetch_seconds: float
    ready_at: float = inf
    started_at: float = inf
    work: float = 0.0  # as of `since`
    since: float = inf  # infinite while it does not run
    captured_at: float = 0.0
    paused_seconds: float = 0.0
    stalled_seconds: float = 0.0
    stopped_at: float = inf
    stopped_by: tuple[str, float] = ("move", inf)  # the outage's cause and time
    noticed_at: float = inf
    stream: Stream | Flow | Upload | None = None
    rate: int | None = None

    def pace(self, rate: int | None) -> None:
        self.rate = rate
        if self.stream:
            self.stream.pace(rate)

    def work_at(self, now: float) -> float:
        return min(self.work + max(0.0, now - self.since), self.account.task.length)

    def halt(self, now: float) -> None:
        self.work, self.since = self.work_at(now), inf
