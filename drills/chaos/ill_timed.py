"""What `--ill-timed` brings: faults at the very moments at which they could cost work or a copy."""

from random import Random

from drills.chaos.faults import Faults
from drills.chaos.layout import MIB, Engine
from drills.chaos.program import Program
from drills.chaos.run import Run
from drills.chaos.verdict import require
from drills.chaos.world import World
from tidepool.model.host_messages import News
from tidepool.model.job import FINAL_STATES
from tidepool.model.views import SubmitRequest

PROMISE = "work in hand"
LIGHT = Program(steps=10_000, size=MIB // 8, delta_size=1000)  # so that no link is an excuse
MOST_LOST_LINES = 20  # an agent waits for no save of a younger instance
MOST_LOST_AT_A_LIMIT = 60
SAVE_SECONDS = 100.0


def hold_up_surplus_orders(world: World, faults: Faults, random: Random) -> None:
    """While such an order is on its way, its host is still heard, and a named holder is lost."""

    def strike(sender: str, receiver: str, order: News) -> None:
        if order.record and (path := (sender, receiver)) not in world.network.blocked:
            faults._say("an order to give up a copy is held up", receiver)
            world.network.held_until[path] = world.clock.now + (seconds := random.uniform(12, 40))
            faults._later(lambda: world.network.held_until.pop(path, None), seconds)
            holder = world.machines[random.choice(order.record.holders)]
            world.clock.after(0.0, holder.kill)
            faults._later(lambda: world.clock.after(0.1, holder.start), seconds + 5)

    def overhear(sender: str, receiver: str, item: object) -> None:
        is_free = not faults._has_stopped and (sender, receiver) not in world.network.held_until
        if isinstance(item, News) and item.is_surplus and is_free and not world.oracle.hosts_are_sound:
            strike(sender, receiver, item)

    world.on_message = overhear


def stop_a_job_at_a_bad_time(world: World, random: Random) -> None:
    """On an idle pool, unless that is one which can save nothing."""
    random.choice((reach_a_limit_without_controllers, stop_an_agent_during_a_move))(world, random)


def reach_a_limit_without_controllers(world: World, random: Random) -> None:
    limit = random.uniform(300, 400)
    if not (run := _saved_run(world, checkpoint_every=random.choice((20.0, 1000.0)), time_limit=limit)):
        return
    world.run(random.uniform(0, limit - len(run.lines)))
    world.note("fault: every controller is away at a time limit", run.job)
    for controller in world.controllers.values():
        controller.process.kill()
    world.run(limit - len(run.lines) + random.uniform(0, 30))
    for controller in world.controllers.values():
        controller.start()
    has_ended = world.run_until(lambda: world.oracle.records[run.job].state in FINAL_STATES, SAVE_SECONDS)
    require(has_ended, PROMISE, f"{run.job} did not end at its time limit")
    _require_kept(world, run, len(run.lines) - MOST_LOST_AT_A_LIMIT)


def stop_an_agent_during_a_move(world: World, random: Random) -> None:
    if not (run := _saved_run(world, checkpoint_every=1000.0)):
        return
    world.extra_prepare_seconds = 1000.0
    world.ask(world.clients, lambda core: core.drainer.set(run.machine.node, True))
    world.run(random.uniform(0, 120))
    world.note("fault: an agent is stopped during a move", run.machine.node)
    printed = len(run.lines)
    world.machines[run.machine.node].stop_agent()
    world.run(30)
    _require_kept(world, run, printed - MOST_LOST_LINES)


def _saved_run(world: World, **options: float) -> Run | None:
    engines = {each.desktop.engine for each in world.machines.values() if not each.is_revoked}
    has_only_files = Engine.PROVEN not in engines and Engine.UNPROVEN in engines
    request = SubmitRequest(LIGHT.spec(checkpoint="exit" if has_only_files else None, **options))
    reply = world.ask(world.clients, lambda core: core.admission.submit("ada", request).id)
    world.run_until(lambda: reply.given, SAVE_SECONDS)
    [job], records = reply.given, world.oracle.records
    assert isinstance(job, str), job
    world.run_until(lambda: job in records and records[job].saved, SAVE_SECONDS)
    record = records.get(job)
    return world.oracle.runs[record.runner.ticket] if record and record.saved and record.runner else None


def _require_kept(world: World, run: Run, seconds: int) -> None:
    """It prints a line a second."""
    saved = world.oracle.records[run.job].saved
    kept = saved.ran_seconds if saved else 0.0
    require(kept >= seconds, PROMISE, f"{run.job} ran for {len(run.lines)} s, and {kept:.0f} were kept")
