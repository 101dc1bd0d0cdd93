"""What `--restricted` brings: jobs that are bound to campuses. `Lineage.admits` is what they are held to."""

from random import Random

from msgspec.structs import replace

from drills.chaos import audit
from drills.chaos.duties import could_take
from drills.chaos.oracle import WAITING
from drills.chaos.process import sleep
from drills.chaos.users import Users
from drills.chaos.world import World
from tidepool.model.ids import submission_of
from tidepool.model.job import JobState
from tidepool.model.spec import JobSpec


def restrict(users: Users, random: Random) -> None:
    """Two jobs in three, to any but all of the campuses, or to the only one."""
    unbound = users.new_spec

    def new_spec(own: Random, world: World) -> JobSpec:
        spec, campuses = unbound(own, world), world.layout.campuses
        count = random.randint(1, max(1, len(campuses) - 1)) if random.random() < 2 / 3 else 0
        return replace(spec, campuses=tuple(random.sample(campuses, count)))

    users.new_spec = new_spec


async def cancel_homeless(world: World, users: Users) -> None:
    """Revocations spare the pool's last able hosts, but not those of each campus."""
    while True:
        hosts = [each for each in world.machines.values() if not each.is_revoked]
        for record in list(audit.records(world, users)):
            spec = world.oracle.lineage.spec_of(record.id)
            is_waiting = spec.campuses and record.state in (*WAITING, JobState.HELD)
            if is_waiting and not any(could_take(world, each, record, spec) for each in hosts):
                world.note("no host was left on a job's campuses", record.id)
                world.oracle.stopped_by_owner.add(submission_of(record.id))
                await users.call(lambda core: core.control.cancel(record.user, record.id))  # noqa: B023
        await sleep(5.0)
