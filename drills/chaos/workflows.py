"""Researchers whose jobs wait for earlier ones, and who rerun and remove those meanwhile."""

from random import Random

from msgspec.structs import replace

from drills.chaos.lineage import PROMISE
from drills.chaos.users import Users, random_spec
from drills.chaos.verdict import require
from drills.chaos.world import World
from tidepool.model.errors import TidepoolError
from tidepool.model.ids import submission_of
from tidepool.model.reasons import Reason
from tidepool.model.spec import JobSpec
from tidepool.model.views import JobView

MOST_RERUNS = 12  # for the sake of held jobs


class Workflows(Users):
    def __init__(self, world: World, random: Random, *, brings_software: bool = False) -> None:
        super().__init__(world, random, brings_software=brings_software)
        self.new_spec, self.names = self._child_spec, self.names[:1]
        self._reruns = 0

    def begin(self, seconds: float) -> None:
        super().begin(seconds)
        for work in 3 * (self._submit, self._rerun_any, self._remove_a_parent):
            self._later(self._random.uniform(0, seconds), work)

    async def see_jobs_through(self) -> None:
        if self._world.oracle.ledger_went_back:  # and with it parents that had been removed
            self.owners |= dict.fromkeys(self.specs, self.names[0])
        await super().see_jobs_through()

    def _child_spec(self, random: Random, world: World) -> JobSpec:
        chosen = random.sample(list(self.owners), min(len(self.owners), random.choice((0, 1, 1, 2))))
        parents = tuple(dict.fromkeys(random.choice((job, submission_of(job))) for job in chosen))
        read = random.choice((0, 1, 2))
        return replace(random_spec(random, world), job_data=parents[:read], after=parents[read:])

    async def _rerun_any(self) -> None:
        if self.owners:
            job, user = self._random.choice(list(self.owners.items()))
            await self._rerun(user, job, resume=False)

    async def _remove_a_parent(self) -> None:
        pairs = [(job, parent) for job in self.owners for parent in self.specs[job].read_jobs]
        if not pairs:
            return
        world, user, (child, parent) = self._world, self.names[0], self._random.choice(pairs)
        jobs = [job for job in self.specs if parent in (job, submission_of(job))]
        views = [await self._status(user, job) for job in jobs]
        if not all(each.is_over for each in views if each):
            return
        world.oracle.being_removed.update(jobs)
        owners = {job: self.owners.pop(job) for job in jobs if job in self.owners}
        if isinstance(await self.call(lambda core: core.control.remove(user, parent)), TidepoolError):
            world.note("a parent's removal was refused", parent)
            self.owners |= owners
        elif (view := await self._status(user, child)) and not world.oracle.ledger_went_back:
            require(view.is_over, PROMISE, f"{parent} was removed from under {child}")

    async def _resolve(self, user: str, view: JobView) -> None:
        """A child that is held without cause is left so, and shows as a stall."""
        if view.reason_code != Reason.DEPENDENCY_FAILED:
            return await super()._resolve(user, view)
        oracle = self._world.oracle
        self._world.note("a job was held for its parent", view.id)
        gives_up = oracle.ledger_went_back or submission_of(view.id) in oracle.lineage.came_too_late
        for job in oracle.lineage.awaited_by(view.id):
            runs = [
                run for each in list(oracle.lineage.runs_of(job)) if (run := await self._status(user, each))
            ]
            if all(run.is_over for run in runs) and job in oracle.lineage.awaited_by(view.id):
                self._reruns += 1
                may_try = runs and self._reruns <= MOST_RERUNS
                gives_up |= not (may_try and await self._rerun(user, runs[-1].id, resume=False))
        if gives_up:
            oracle.stopped_by_owner.add(submission_of(view.id))
            await self.call(lambda core: core.control.cancel(user, view.id))
        return None
