"""One desktop's cores and disk, which its agent shares with its jobs."""

from drills.simulator.accounts import Part
from drills.simulator.clock import Clock
from drills.simulator.costs import GB, Costs
from drills.simulator.runs import Run

SLICE_SECONDS = 5.0  # for which jobs that share cores are slowed at a time


class Hardware:
    def __init__(
        self, cores: int, disk_rate: float, costs: Costs, clock: Clock, writes: dict[str, float]
    ) -> None:
        self.runs: dict[str, Run] = {}  # by ticket
        self.written = 0.0
        self.computed = 0.0  # the agent's CPU seconds
        self._writes = writes
        self._cores = cores
        self._disk_rate = disk_rate
        self._costs = costs
        self._clock = clock
        self._disk_free_at = 0.0
        self._is_sharing = False

    def share_cores(self, lent: int) -> None:
        """Call when a job starts. Jobs that ask for more than is lent all slow down alike."""
        if not self._is_sharing:
            self._slice(lent)

    def _slice(self, lent: int) -> None:
        working = self._working()
        wanted = _cores_of(working)
        self._is_sharing = _cores_of(list(self.runs.values())) > lent
        for run in working if wanted > lent else ():
            run.hold_up(Part.SHARED, SLICE_SECONDS * (1 - lent / wanted), self._clock.now)
        if self._is_sharing:
            self._clock.after(SLICE_SECONDS, self._slice, lent)

    def compute(self, seconds: float) -> None:
        """The agent comes before its jobs, so those that fill every core lose what it takes."""
        self.computed += seconds
        if self.runs:
            working = self._working()
            lost = seconds * self._costs.cpu_share(self._cores - _cores_of(working))
            lost /= max(1, _cores_of(working))
            for run in working:
                run.hold_up(Part.CPU, lost, self._clock.now)

    def fork(self, run: Run, seconds: float) -> None:
        """A child that only computes raises no interrupts, so any spare core will do for it."""
        if seconds and _cores_of(self._working()) >= self._cores:
            run.hold_up(Part.CPU, seconds, self._clock.now)

    def capture(self, paused: Run, seconds: float) -> None:
        """Its threads take the paused job's core first, then the idle ones, and then other jobs'."""
        self.computed += seconds
        others = [run for run in self._working() if run is not paused]
        threads = self._costs.capture_threads
        busy = _cores_of(others)
        taken = min(busy, threads, busy + threads - self._cores)
        for run in others if taken > 0 else ():
            run.hold_up(Part.CPU, seconds / threads * taken / busy, self._clock.now)

    def watch(self, run: Run, seconds: float) -> None:
        """What it cost to look after that job for so long."""
        spent = seconds * self._costs.watch(float(run.account.task.state))
        self.computed += spent
        share = self._costs.cpu_share(self._cores - _cores_of(self._working()))
        run.hold_up(Part.CPU, spent * share, self._clock.now)

    def wear(self, size: float, purpose: str) -> None:
        self.written += size
        self._writes[purpose] += size

    def write(self, size: float, since: float, purpose: str) -> float:
        """Returns how soon it will be synced, if the disk could begin at `since`."""
        self.wear(size, purpose)
        self.compute(self._costs.write_per_gb * size / GB)
        return self.use_disk(size, since)

    def use_disk(self, size: float, since: float) -> float:
        self._disk_free_at = max(self._disk_free_at, since) + size / self._disk_rate
        return max(0.0, self._disk_free_at - self._clock.now)

    def _working(self) -> list[Run]:
        now = self._clock.now
        return [run for run in self.runs.values() if run.is_working(now)]


def _cores_of(runs: list[Run]) -> int:
    return sum(run.account.batch.kind.cores for run in runs)
