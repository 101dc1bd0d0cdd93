"""One seed: a random pool and workload, a time of faults, and then the audit."""

import traceback
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from random import Random

from msgspec.structs import force_setattr

from drills.chaos import audit, rollback
from drills.chaos.crowd import WATCHED_SECONDS, Crowd, demanding_spec, with_late_closings
from drills.chaos.cut_offs import cut_off_campuses
from drills.chaos.damage import Damage, with_a_large_lab
from drills.chaos.duties import SOON_SECONDS, Duties, could_have_ended
from drills.chaos.faults import Faults
from drills.chaos.ill_timed import hold_up_surplus_orders, stop_a_job_at_a_bad_time
from drills.chaos.layout import SLOT, random_layout
from drills.chaos.long_jobs import run_long_jobs, thin_layout
from drills.chaos.network_faults import network_faults, raise_barriers
from drills.chaos.old_hosts import with_old_hosts
from drills.chaos.planned_stops import plan_stops
from drills.chaos.reboots import reboot_faults, upgrade_hosts, with_erased_labs
from drills.chaos.restricted import cancel_homeless, restrict
from drills.chaos.sharing import using_memory, watch_memory, with_sharing_hosts
from drills.chaos.snapshots import SnapshotFaults, with_unlike_hosts
from drills.chaos.upkeep import Upkeep
from drills.chaos.usage import Usage
from drills.chaos.users import Users
from drills.chaos.verdict import Broken, require
from drills.chaos.watchdog import watchdog
from drills.chaos.workflows import Workflows
from drills.chaos.world import World
from tidepool.policy.tuning import Tuning
from tidepool.site.campus import RESYNC_SECONDS

FAULT_SECONDS = 90.0
REPAIR_SECONDS = 150.0
SAVE_SECONDS = 600.0
FINISH_SECONDS = 4000.0  # enough for the longest workload on a pool of one slot
QUIET_SECONDS = 10.0
SEED_CPU_SECONDS = 60.0  # a seed takes about one


@dataclass
class Result:
    seed: int
    promise: str  # that was broken; empty if none was
    how: str
    seconds: float  # of virtual time
    reached: Counter[str]


def run_seed(
    seed: int,
    trace: Callable[[str], None] | None = None,
    *,
    upkeep: bool = False,
    damage: bool = False,
    crowd: bool = False,
    networks: bool = False,
    workflows: bool = False,
    snapshots: bool = False,
    only_snapshots: bool = False,
    dear_writes: bool = False,
    restricted: bool = False,
    ill_timed: bool = False,
    reboots: bool = False,
    sharing: bool = False,
    cut_offs: bool = False,
    old_hosts: bool = False,
    long_jobs: bool = False,
    lost_work: bool = False,
) -> Result:
    """Of every ten seeds, two fail only servers, and one brings back an old ledger.

    With `damage`, three have a broken lab instead of that one.
    """
    random = Random(f"chaos {seed}")
    only_servers = seed % 10 in (0, 5)
    layout = random_layout(random, may_move_jobs=not only_servers)
    if long_jobs:
        only_servers, layout = False, thin_layout(random)
    if crowd:
        only_servers, layout = False, with_late_closings(layout, random)
    if snapshots and not long_jobs:
        layout = with_unlike_hosts(layout, random)
    if reboots:
        only_servers, layout = False, with_erased_labs(layout, random)
    only_servers &= not cut_offs
    if sharing:
        layout = with_sharing_hosts(layout, random)
    if old_hosts:
        layout = with_old_hosts(layout, random)
    if dear_writes:
        force_setattr(layout.tuning, "dear_seconds_a_gigabyte", -1.0)
    world = World(with_a_large_lab(layout) if damage and seed % 10 > 6 else layout, seed, trace)
    world.oracle.hosts_are_sound = only_servers
    world.oracle.work.is_binding = lost_work or long_jobs
    if networks:
        raise_barriers(world, random)
    world.log(world.layout)
    promise = how = ""
    try:
        with watchdog(SEED_CPU_SECONDS):
            mix = Crowd if crowd else Damage if damage else Upkeep if upkeep else Faults
            users = (Workflows if workflows else Users)(
                world, Random(random.random()), brings_software=mix is Upkeep
            )
            if snapshots or only_snapshots:
                users.checkpoints = (None,) if only_snapshots else (None, None, None, "snapshot", "exit")
            if old_hosts:
                upgrade_hosts(world, Random(f"upgrades {seed}"), FAULT_SECONDS)
            if dear_writes:
                plan_stops(world, users, Random(f"stops {seed}"), FAULT_SECONDS)
            if long_jobs:
                run_long_jobs(world, random, users)
                return Result(seed, "", "", world.clock.now, world.reached)
            _run(
                world,
                random,
                users,
                mix,
                old_ledger=seed % 10 == 9 and not (damage or crowd),
                networks=networks,
                restricted=restricted,
                ill_timed=ill_timed,
                reboots=reboots,
                cut_offs=cut_offs,
            )
    except Broken as broken:
        promise, how = broken.promise, str(broken)
    except Exception:
        promise, how = "crash", traceback.format_exc(limit=-4)
    return Result(seed, promise, how, world.clock.now, world.reached)


def _run(
    world: World,
    random: Random,
    users: Users,
    mix: type[Faults],
    *,
    old_ledger: bool,
    networks: bool,
    restricted: bool,
    ill_timed: bool,
    reboots: bool,
    cut_offs: bool,
) -> None:
    if mix is Crowd:
        users.new_spec = demanding_spec
    if any(each.slot_memory > SLOT.memory for each in world.layout.desktops):
        users.new_spec = using_memory(users.new_spec)
        world.clients.spawn(watch_memory, world)
    if restricted:
        restrict(users, Random(f"campuses {random.getstate()}"))
    faults, usage = mix(world, Random(random.random())), Usage(world)
    kinds = faults.server_faults + ([] if world.oracle.hosts_are_sound else faults.host_faults)
    kinds += network_faults(world, faults, random) if networks else []
    of_snapshots = SnapshotFaults(world, faults, random) if world.layout.imitates_snapshots else None
    kinds += of_snapshots.kinds if of_snapshots else []
    if ill_timed:
        hold_up_surplus_orders(world, faults, random)
    users.begin(FAULT_SECONDS)
    if reboots:
        faults.plan(reboot_faults(world, faults, random), FAULT_SECONDS)
    if cut_offs:
        cut_off_campuses(world, faults, random, FAULT_SECONDS)
    faults.plan(kinds, FAULT_SECONDS)
    if old_ledger:
        world.clients.spawn(rollback.bring_back_old_ledger, world, random, FAULT_SECONDS)
    world.run(FAULT_SECONDS)
    faults.stop()
    duties = Duties(world, users)

    def expect_none(promise: str, find: Callable[[], Iterable[str]], seconds: float) -> None:
        def is_done() -> bool:
            duties.check()
            return not any(find())

        if not world.run_until(is_done, seconds, step=2.0):
            raise Broken(promise, "; ".join(list(find())[:3]))

    if old_ledger:
        rollback.expect_halt_and_recover(world)
        faults.repeat_revocations()
        if isinstance(faults, Upkeep):
            faults.end_revived_drains()
    else:
        expect_none("repair", lambda: audit.unrepaired(world, users), REPAIR_SECONDS)
        # Saves were put off to get more drafts. Whether they come in time is asked of the product's own pace.
        force_setattr(world.layout.tuning, "earliest_save", Tuning().earliest_save)
        lines = {ticket: len(run.lines) for ticket, run in world.oracle.runs.items()}
        expect_none("saving", lambda: audit.unsaved(world, users, lines), SAVE_SECONDS)
    if isinstance(faults, Crowd):
        faults.drain_a_busy_host()
        world.run_until(duties.check, WATCHED_SECONDS, step=2.0)
        faults.end_that_drain()
    if of_snapshots:
        world.run_until(duties.check, SOON_SECONDS + 10, step=2.0)  # with only the hosts that it has
    world.jobs_linger, end = False, world.clock.now + FINISH_SECONDS
    world.clients.spawn(users.see_jobs_through)
    world.clients.spawn(audit.watch_for_stalls, world, users)
    # Nobody steps in while the pool's own hosts could finish anything.
    expect_none("progress", lambda: could_have_ended(world, users), FINISH_SECONDS)
    if of_snapshots:
        world.clients.spawn(of_snapshots.add_missing_hosts, users)
    if restricted:
        world.clients.spawn(cancel_homeless, world, users)
    expect_none("progress", lambda: audit.unfinished(world, users), end - world.clock.now)
    if old_ledger:
        return
    users.check_the_ledger_has_their_jobs()
    usage.check()
    if isinstance(faults, Damage):
        faults.mend_lab()
    if of_snapshots:
        of_snapshots.mend()
    if not world.run_until(lambda: not any(audit.leaks(world)), 60.0, step=2.0):
        world.note("something was left until the next resync", next(audit.leaks(world)))
    expect_none("leak", lambda: audit.leaks(world), 2 * RESYNC_SECONDS)
    require(any(_is_quiet(world) for _ in range(6)), "spin", "an idle pool does not fall quiet")
    if ill_timed:
        world.oracle.hosts_are_sound = False
        stop_a_job_at_a_bad_time(world, random)


def _is_quiet(world: World) -> bool:
    for machine in world.machines.values():
        if machine.is_revoked:
            machine.kill()  # or it would go on asking to be let in
    before = world.traffic.messages
    world.run(QUIET_SECONDS)
    return world.traffic.messages == before
