"""Researchers who submit, read and control jobs through the faults, and check what they are told."""

from collections.abc import Callable, Sequence
from random import Random
from typing import TypeVar

from msgspec.structs import replace

from drills.chaos.layout import MIB, SLOT
from drills.chaos.process import sleep
from drills.chaos.program import Program, digest_of
from drills.chaos.servers import USERS
from drills.chaos.verdict import require
from drills.chaos.world import World
from tidepool.broker.core import BrokerCore
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId, submission_of
from tidepool.model.job import FINAL_STATES, JobRecord, JobState
from tidepool.model.reasons import Reason
from tidepool.model.spec import Bundle, JobSpec, Origin
from tidepool.model.views import JobView, ReleaseRequest, RerunRequest, SubmitRequest, UserRequest

T = TypeVar("T")

AMPLE_QUOTA = 1 << 40


class Users:
    def __init__(self, world: World, random: Random, *, brings_software: bool = False) -> None:
        self.new_spec: Callable[[Random, World], JobSpec] = random_spec
        self.checkpoints: Sequence[str | None] = ("exit",)  # one is drawn for each submission
        self.names: Sequence[str] = USERS  # of those who submit
        self.owners: dict[JobId, str] = {}  # of every acknowledged job that nobody has asked to remove
        self.specs: dict[JobId, JobSpec] = {}
        self.busy = 0
        self._world = world
        self._random = random
        self._brings_software = brings_software
        self._keys = 0
        self._rescuing = Random(str(random.getstate()))  # of its own, so that the rest draw as they did
        self._choosing = Random(f"checkpoints {random.getstate()}")
        self._acknowledged: set[JobId] = set()

    def begin(self, seconds: float) -> None:
        random, world = self._random, self._world
        for _ in range(random.randint(1, 6)):
            self._later(random.uniform(0, seconds * random.choice((0.1, 0.7))), self._submit)
        for _ in range(random.choice((0, 0, 2, 6))):
            self._later(random.uniform(0, seconds), self._meddle)
        for _ in range(20):
            self._later(random.uniform(0, seconds), self._read)
        if random.random() < 0.15:
            self._later(random.uniform(0, seconds / 2), self.set_quota, random.choice((1500, 6000)))
        for _ in range(self._rescuing.choice((0, 1, 3))):
            self._later(self._rescuing.uniform(0, seconds), self._rescue)
        world.log("users begin")

    def submit(self, count: int) -> None:
        for _ in range(count):
            self._later(self._random.uniform(0, 5), self._submit)

    async def call(self, use: Callable[[BrokerCore], T]) -> T | TidepoolError:
        """Repeats the request for as long as its outcome is unknown (rule 10)."""
        while True:
            answer = await self._world.ask(self._world.clients, use)
            if not (isinstance(answer, TidepoolError) and answer.code is Code.UNAVAILABLE):
                return answer
            await sleep(0.5)

    async def set_quota(self, quota: int) -> None:
        await self.call(lambda core: core.accounts.set_user(UserRequest(USERS[0], quota=quota)))

    async def see_jobs_through(self) -> None:
        """Releases what is held, with what it lacks, and cancels what can never resume."""
        while self.busy:
            await sleep(1.0)
        await self.set_quota(AMPLE_QUOTA)
        while True:
            for job, user in list(self.owners.items()):
                view = await self._status(user, job)
                if view and view.state is JobState.HELD:
                    await self._resolve(user, view)
            await sleep(5.0)

    def check_the_ledger_has_their_jobs(self) -> None:
        recorded = self._recorded()
        require(recorded <= self._acknowledged, "P4", "a job exists that no submission was answered with")
        require(recorded >= set(map(submission_of, self.owners)), "P4", "an acknowledged job has vanished")

    def _recorded(self) -> set[JobId]:
        reports = self._world.ledger.reread().reports
        return {view.id for user in USERS for view in reports.jobs(user).jobs}

    def _later(self, seconds: float, work: Callable[..., object], *arguments: object) -> None:
        async def act() -> None:
            await sleep(seconds)
            await work(*arguments)  # type: ignore[misc]
            self.busy -= 1

        self.busy += 1
        self._world.clients.spawn(act)

    async def _submit(self) -> None:
        world, random = self._world, self._random
        user, spec = random.choice(self.names), self.new_spec(random, world)
        spec = replace(spec, checkpoint=self._choosing.choice(self.checkpoints))
        if self._brings_software and random.random() < 0.5:
            spec = replace(spec, software=Bundle(digest_of(f"software {random.randrange(2)}"), 2 * MIB))
        self._keys += 1
        request = SubmitRequest(spec, f"key{self._keys}")

        def submit(core: BrokerCore) -> JobId:
            for bundle in spec.bundles():
                core.storage.finish_inputs(user, bundle.digest, core.storage.open_inputs(user, bundle))
            return core.admission.submit(user, request).id

        answer = await self.call(submit)
        world.log(user, "submits", Program.of(spec), spec, "and is told", answer)
        if isinstance(answer, TidepoolError):
            world.note(f"submission refused: {answer.code}")
            return
        went_back = world.oracle.ledger_went_back
        require(went_back or answer in self._recorded(), "P4", f"{answer} is not durable")
        require(went_back or answer not in self._acknowledged, "P4", f"the id {answer} was given twice")
        self._acknowledged.add(answer)
        await sleep(random.choice((0.0, 20.0)))
        again = await self.call(submit)
        require(again == answer or world.oracle.ledger_went_back, "P4", f"the key of {answer} gave {again}")
        for job in [f"{answer}.{task}" for task in range(spec.array)] if spec.array else [answer]:
            self.owners[job], self.specs[job] = user, spec

    async def _meddle(self) -> None:
        if not self.owners:
            return
        world, random = self._world, self._random
        job, user = random.choice(list(self.owners.items()))
        target = random.choice((job, submission_of(job)))
        world.oracle.stopped_by_owner.add(submission_of(job))
        if random.random() < 0.7:
            world.note("a user held a job", target)
            await self.call(lambda core: core.control.hold(user, target))
            await sleep(random.choice((0.0, 0.3, 15.0)))
            if random.random() < 0.7:
                await self.call(lambda core: core.control.release(user, target))
            return
        world.note("a user cancelled a job", target)
        await self.call(lambda core: core.control.cancel(user, target))
        if random.random() < 0.6:
            world.note("a user removed a job", target)
            for each in [each for each in self.owners if target in (each, submission_of(each))]:
                del self.owners[each]
            world.oracle.being_removed.update(
                each for each in world.oracle.records if target in (each, submission_of(each))
            )
            await self.call(lambda core: core.control.remove(user, target))

    async def _rescue(self) -> None:
        """As `fetch --checkpoint`, and then perhaps `rerun --resume`."""
        if not self.owners:
            return
        world, (job, user) = self._world, self._rescuing.choice(list(self.owners.items()))
        before = world.oracle.records.get(job)
        await self.call(lambda core: core.exports.ask(user, job))
        for _ in range(15):
            await sleep(2.0)
            page = await self.call(lambda core: core.exports.page(user, job, None, 1))
            if isinstance(page, TidepoolError) or (world.oracle.ledger_went_back and not page.checkpoints):
                return  # an old ledger may have given its id to an array
            if not (view := page.checkpoints[0]).pending:
                break
        if view.files is None or before is None or before.saved is None or before.saved.end:
            return
        world.note("a user fetched a checkpoint", job)
        is_latest = view.number >= before.saved.checkpoint.number
        require(is_latest or world.oracle.ledger_went_back, "P2", f"{job} gave an older checkpoint")
        world.oracle.exported(job, Origin(view.files, view.number))
        if self._rescuing.random() < 0.5:
            await self._rerun(user, job, resume=True)

    async def _rerun(self, user: str, job: JobId, *, resume: bool) -> bool:
        self._keys += 1
        request = RerunRequest(f"key{self._keys}", resume)
        answer = await self.call(lambda core: core.admission.rerun(user, job, request).id)
        if not isinstance(answer, TidepoolError):
            self._world.note(f"a user {'resumed' if resume else 'reran'} a job", job, answer)
            self._acknowledged.add(answer)
            new = answer + job.removeprefix(submission_of(job))
            self.owners[new], self.specs[new] = user, self.specs[job]
        return not isinstance(answer, TidepoolError)

    async def _read(self) -> None:
        if self.owners:
            job, user = self._random.choice(list(self.owners.items()))
            await self._status(user, job)

    async def _status(self, user: str, job: JobId) -> JobView | None:
        """What a reader is told lies between the ledger when it asked and the ledger when it was answered."""
        oracle = self._world.oracle
        earliest = _progress(oracle.records.get(job))
        view = await self.call(lambda core: core.reports.status(user, job))
        if isinstance(view, TidepoolError):
            require(job not in self.owners or oracle.ledger_went_back, "P4", f"{job} has vanished")
            self.owners.pop(job, None)
            return None
        told = (view.epoch, view.saved_checkpoint, view.output_bytes, view.is_over and view.epoch > 0)
        in_order = earliest <= told <= _progress(oracle.records.get(job))
        require(in_order or oracle.ledger_went_back, "rule 9", f"a reader of {job} was told {told}")
        return view

    async def _resolve(self, user: str, view: JobView) -> None:
        self._world.oracle.stopped_by_owner.add(submission_of(view.id))
        if view.reason_code == Reason.ALL_COPIES_GONE:
            await self.call(lambda core: core.control.cancel(user, view.id))
        else:
            await self.call(
                lambda core: core.control.release(
                    user, view.id, ReleaseRequest(max(SLOT.memory, view.needs.memory))
                )
            )


def random_spec(random: Random, world: World) -> JobSpec:
    size = random.choice((1, 8, 32)) * MIB
    program = Program(
        steps=random.choice((2, 10, 25, 40)),
        step_seconds=random.choice((0.7, 1.5, 3.0)),
        safe_every=random.choice((1, 1, 1, 2, 8, 0)),
        size=size,
        delta_size=size // random.choice((1, 8, 64)),
        fail_chance=random.choice((0.0, 0.0, 0.0, 0.05)),
        lingers=random.random() < 0.3,
        starts=random.random() < 0.96,
        memory=SLOT.memory if random.random() < 0.1 else MIB,
        results_seconds=random.choice((0.1, 0.1, 3.0, 30.0)),
    )
    has_gpu = any(desktop.labels for desktop in world.layout.desktops)
    inputs = Bundle(digest_of(random.randrange(2)), 4 * MIB) if random.random() < 0.3 else None
    return program.spec(
        inputs=inputs,
        array=random.choice((None, None, None, 2, 3)),
        memory=SLOT.memory // random.choice((1, 2)),
        labels=("gpu",) if has_gpu and random.random() < 0.2 else (),
        retries=random.choice((0, 2)),
        time_limit=random.choice((20.0, 200.0)) if random.random() < 0.15 else None,
        checkpoint="exit",
        checkpoint_every=random.choice((None, 3.0, 10.0)),
    )


def _progress(record: JobRecord | None) -> tuple[int, int, int, bool]:
    if record is None:
        return (0, 0, 0, False)
    number = record.checkpoint.number if record.checkpoint else 0
    return (
        record.epoch,
        number,
        record.output.stdout.length,
        record.state in FINAL_STATES and record.epoch > 0,
    )
