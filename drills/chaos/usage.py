"""Keeps its own count of the time that users' jobs ran, to hold the broker's against."""

from drills.chaos.process import sleep
from drills.chaos.servers import USERS
from drills.chaos.verdict import require
from drills.chaos.world import World
from tidepool.broker.core.accounts.usage import FRESH_SECONDS
from tidepool.broker.core.schema import Account
from tidepool.model.job import JobRecord, JobState

STEP_SECONDS = 1.0
STORED_WITHIN_SECONDS = 5.0  # what a leader may take with it
_CHARGED_STATES = (JobState.RUNNING, JobState.FINISHING)


class Usage:
    def __init__(self, world: World) -> None:
        self._world = world
        self._most = dict.fromkeys(USERS, 0.0)  # seconds for which a job ran, or the ledger had it so
        self._least = dict.fromkeys(USERS, 0.0)  # the latter, while one leader long served its campus
        self._since: dict[str, tuple[object, float]] = {}  # by job: under which leader, and from when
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
            how = f"{user} was charged {charged:.0f} s, and not {self._least[user]:.0f} to {most:.0f} s"
            require(self._least[user] <= charged <= most, "usage", how)

    async def _count(self) -> None:
        world = self._world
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
                        self._least[record.user] += STEP_SECONDS * self._least_share(record)
            self._since = watched
            for job in self._at_work() - {record.id for record in running}:
                self._most[world.oracle.records[job].user] += STEP_SECONDS

    def _at_work(self) -> set[str]:
        agents = filter(None, (machine.agent for machine in self._world.machines.values()))
        return {each.run.job for agent in agents for each in agent.workers.values() if each.run.is_executing}

    def _least_share(self, record: JobRecord) -> float:
        """A job that shares cores pays for its part of them."""
        assert record.runner is not None
        return 1 / max(self._world.oracle.runs[record.runner.ticket].machine.desktop.jobs_a_core, 1)

    def _served(self) -> set[str]:
        leader = self._world.leader
        is_at_work = all(each.process.is_running for each in self._world.brokers.values() if each.commit_loop)
        views = leader.reports.pool().campuses if leader and is_at_work else ()
        return {view.name for view in views if view.controller}
