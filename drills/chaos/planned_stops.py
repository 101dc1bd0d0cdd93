"""Saves that owners ask for, holds that wait for them, and agents that are stopped in good order."""

from random import Random

from drills.chaos.process import sleep
from drills.chaos.users import Users
from drills.chaos.verdict import require
from drills.chaos.world import World
from tidepool.model.errors import TidepoolError
from tidepool.model.ids import submission_of
from tidepool.model.job import FINAL_STATES, JobState

ANSWER_SECONDS = 400.0  # past the end of the faults


def plan_stops(world: World, users: Users, random: Random, seconds: float) -> None:
    async def ask(after: float) -> None:
        await sleep(after)
        if users.owners:
            await _save(world, users, random, until=seconds + ANSWER_SECONDS)
        users.busy -= 1

    async def restart_agent(after: float) -> None:
        await sleep(after)
        machine = random.choice(list(world.machines.values()))
        if machine.agent and not (world.oracle.hosts_are_sound or machine.is_revoked):
            world.note("an agent was stopped in good order", machine.node)
            machine.stop_agent()
            await sleep(21.0)
            machine.start()

    for _ in range(random.choice((1, 4))):
        users.busy += 1
        world.clients.spawn(ask, random.uniform(0, seconds))
        world.clients.spawn(restart_agent, random.uniform(0, seconds - 25))


async def _save(world: World, users: Users, random: Random, until: float) -> None:
    job, user = random.choice(list(users.owners.items()))
    target, then_hold = random.choice((job, submission_of(job))), random.random() < 0.6
    if then_hold:
        world.oracle.stopped_by_owner.add(submission_of(job))
    saving = await users.call(lambda core: core.control.save(user, target, then_hold=then_hold))
    while not isinstance(saving, TidepoolError) and saving.pending:
        require(world.clock.now < until, "duty", f"the request to save {target} was never answered")
        await sleep(1.0)
        saving = await users.call(lambda core: core.control.saving(user, target))
    record = world.oracle.records.get(job)
    if not isinstance(saving, TidepoolError) and record and record.state not in FINAL_STATES:
        was = "held" if record.state is JobState.HELD else "answered"
        world.note(f"a job was {was} {'without' if saving.failed else 'after'} a save")
