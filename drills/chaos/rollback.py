"""A whole old ledger comes back. The broker must halt if a node shows it a lost write (rule 15)."""

from random import Random

import msgspec

from drills.chaos.process import sleep
from drills.chaos.verdict import require
from drills.chaos.world import World
from tidepool.broker.core import Batch, recover
from tidepool.model.job import Stamp

HALT_SECONDS = 60.0


async def bring_back_old_ledger(world: World, random: Random, within: float) -> None:
    await sleep(random.uniform(0, within / 2))
    backup = dict(world.ledger.pairs)
    await sleep(random.uniform(0, within / 2))
    put_back(world, backup)


def put_back(world: World, backup: dict[str, bytes]) -> None:
    world.note("fault: an old ledger comes back", "")
    world.oracle.ledger_went_back = True
    world.ledger.pairs = backup
    _restart_brokers(world)


def expect_halt_and_recover(world: World) -> None:
    if not world.run_until(lambda: world.leader and world.leader.halted, HALT_SECONDS):
        witnesses = [name for name, stamp in _stamps(world).items() if stamp and _is_lost(world, stamp)]
        require(not witnesses, "rule 15", f"the broker goes on, though {witnesses} saw writes that it lacks")
        return
    world.note("the broker halted on an old ledger", "")
    world.run_until(lambda: "halt/pool" in world.ledger.pairs, HALT_SECONDS)
    _restart_brokers(world)
    for writes in recover(world.ledger.pairs.items()):
        world.ledger.write(world.ledger.term, Batch(writes))


def _restart_brokers(world: World) -> None:
    world.ledger.term = ""
    for broker in world.brokers.values():
        if broker.process.alive:
            broker.process.kill()
            broker.start()


def _stamps(world: World) -> dict[str, Stamp | None]:
    stamps = {name: each.core.greet_broker().stamp for name, each in world.controllers.items()}
    return stamps | {
        name: m.agent.known.stamp for name, m in world.machines.items() if m.agent and not m.is_revoked
    }


def _is_lost(world: World, stamp: Stamp) -> bool:
    last = world.ledger.pairs.get(f"term/{stamp.term}")
    return last is None or stamp.sequence > msgspec.msgpack.decode(last, type=int)
