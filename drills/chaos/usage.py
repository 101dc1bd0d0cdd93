"""Keeps its own count of the time that users' jobs ran, to hold the broker's against."""

from collections import defaultdict, deque
from collections.abc import Iterator

from drills.chaos.process import sleep
from drills.chaos.run import Run
from drills.chaos.servers import USERS
from drills.chaos.verdict import require
from drills.chaos.world import World
from tidepool.broker.core.accounts.usage import FRESH_SECONDS
from tidepool.broker.core.schema import Account
from tidepool.model.job import FINAL_STATES, JobRecord, JobState
from tidepool.model.line import saved_seconds

STEP_SECONDS = 1.0
STORED_WITHIN_SECONDS = 5.0  # what a leader may take with it
_STORED_WITHIN_STEPS = int(STORED_WITHIN_SECONDS / STEP_SECONDS) + 3
_CHARGED_STATES = (JobState.RUNNING, JobState.FINISHING)


class Usage:
    def __init__(self, world: World) -> None:
        self._world = world
        # Seconds for which the ledger had a job running, or in which it did other work that was then kept
        self._most = dict.fromkeys(USERS, 0.0)
        self._unseen: defaultdict[Run, float] = defaultdict(float)  # the latter, until then
        self._progress: dict[str, object] = {}
        # By job: for which the ledger had it running, and the same leader then served its campus for a while
        self._least: defaultdict[str, float] = defaultdict(float)
        self._since: dict[str, tuple[object, float]] = {}  # by job: under which leader, and from when
        self._first_leaders: dict[str, object] = {}  # of the jobs that have known no other
        self._lately_kept: deque[dict[str, float]] = deque(maxlen=_STORED_WITHIN_STEPS)
        self._kept: defaultdict[str, float] = defaultdict(float)  # under those, which have stored the charge
        world.clients.spawn(self._count)

    def check(self) -> None:
        world = self._world
        leader = None
        while leader is None or leader is not world.leader:  # a new one shows only what the last had stored
            require(world.run_until(lambda: world.leader, 60.0), "progress", "no broker leads")
            leader = world.leader
            world.run(FRESH_SECONDS)
        for user in USERS:
            rows = leader.meter.report(Account(user, False, 1, 0), None, None).users
            charged = sum(row.slot_seconds for row in rows)
            # Both counts are samples, so each change to a job may put them a step apart.
            most = self._most[user] + 2 * STEP_SECONDS * world.oracle.changes_of_state[user]
            least = self._least_of(user)
            how = f"{user} was charged {charged:.0f} s, and not {least:.0f} to {most:.0f} s"
            require(least <= charged <= most, "usage", how)

    async def _count(self) -> None:
        world, earlier_leader = self._world, None
        while True:
            await sleep(STEP_SECONDS)
            running = [r for r in world.oracle.records.values() if r.runner and r.state in _CHARGED_STATES]
            leader, served, now = world.leader, self._served() if running else set(), world.clock.now
            watched: dict[str, tuple[object, float]] = {}
            for record in running:
                self._most[record.user] += STEP_SECONDS
                if record.campus in served:
                    before, since = self._since.get(record.id, (None, now))
                    watched[record.id] = (leader, since if before is leader else now)
                    if now - watched[record.id][1] > STORED_WITHIN_SECONDS + 2 * STEP_SECONDS:
                        self._least[record.id] += STEP_SECONDS * self._least_share(record)
            self._since = watched
            self._count_unseen({record.id for record in running})
            self._count_kept(leader if leader is earlier_leader and self._is_leader_at_work() else None)
            earlier_leader = leader

    def _count_unseen(self, running: set[str]) -> None:
        """A trial that is discarded, and an instance that is stale, are never to be paid for."""
        oracle = self._world.oracle
        for agent in filter(None, (machine.agent for machine in self._world.machines.values())):
            for run in (worker.run for worker in agent.workers.values()):
                is_unseen = run.is_executing and run.job not in running
                if is_unseen and not oracle.records[run.job].has_closed(run.epoch):
                    self._unseen[run] += STEP_SECONDS
        for job, record in oracle.records.items():
            progress = record.checkpoint, record.ran_seconds, record.state in FINAL_STATES
            if progress != self._progress.get(job):
                self._progress[job] = progress
                self._most[record.user] += sum(self._unseen.pop(run, 0.0) for run in self._makers(record))

    def _makers(self, record: JobRecord) -> Iterator[Run]:
        """Of the work that it has saved or ended with."""
        runs = {run.epoch: run for run in self._world.oracle.runs.values() if run.job == record.id}
        saved = record.checkpoint.epoch if record.checkpoint else 0
        has_ended = record.state in (JobState.SUCCEEDED, JobState.FAILED)
        for epoch in (saved, record.epoch if has_ended else 0):
            while epoch and (run := runs.pop(epoch, None)):
                yield run
                epoch = run.origin.epoch if run.origin else 0

    def _count_kept(self, leader: object) -> None:
        """Kept work is charged even if nobody saw it run, but a new leader takes unsaved time as paid."""
        kept = {}
        for job, record in self._world.oracle.records.items():
            if self._first_leaders.setdefault(job, leader) is not leader:
                self._first_leaders[job] = None
            elif leader:
                kept[job] = max(saved_seconds(record), record.ran_seconds)
        self._lately_kept.append(kept)
        if len(self._lately_kept) == _STORED_WITHIN_STEPS:
            for job in kept:
                self._kept[job] = max(self._kept[job], self._lately_kept[0].get(job, 0.0))

    def _least_of(self, user: str) -> float:
        world = self._world
        share = 1 / max(1, *(machine.desktop.jobs_a_core for machine in world.machines.values()))
        jobs = (job for job, record in world.oracle.records.items() if record.user == user)
        return sum(max(self._least[job], share * self._kept[job] - 2 * STEP_SECONDS) for job in jobs)

    def _least_share(self, record: JobRecord) -> float:
        """A job that shares cores pays for its part of them."""
        assert record.runner is not None
        return 1 / max(self._world.oracle.runs[record.runner.ticket].machine.desktop.jobs_a_core, 1)

    def _served(self) -> set[str]:
        leader = self._world.leader
        views = leader.reports.pool().campuses if leader and self._is_leader_at_work() else ()
        return {view.name for view in views if view.controller}

    def _is_leader_at_work(self) -> bool:
        return all(each.process.is_running for each in self._world.brokers.values() if each.commit_loop)
