"""What `--long-jobs` brings: much unsaved work, thin links and full hosts, and stops that come far apart.

The other modes save every few seconds, so there it is nearly always quicker to do lost work again.
"""

from collections.abc import Callable
from dataclasses import replace
from math import inf
from random import Random

from drills.chaos import audit
from drills.chaos.faults import Faults
from drills.chaos.layout import MIB, Desktop, Layout
from drills.chaos.machine import Machine
from drills.chaos.process import sleep
from drills.chaos.program import Program
from drills.chaos.reboots import reboot_faults, with_erased_labs
from drills.chaos.users import Users
from drills.chaos.verdict import require
from drills.chaos.work import NOTICE_SECONDS
from drills.chaos.world import World
from tidepool.model.fleet import CampusPlan, LabPlan
from tidepool.model.spec import JobSpec
from tidepool.policy.tuning import Tuning

FIRST_STOP_SECONDS = 400.0
STOPS = 5
LOOK_SECONDS = 7.0
RISK_SECONDS = 5.0  # to which `status` is right
FINISH_SECONDS = 6000.0


def thin_layout(random: Random) -> Layout:
    desktops, plans = list[Desktop](), []
    for campus in ("north", "south")[: random.choice((1, 1, 2))]:
        labs = [f"{campus}-{letter}" for letter in "abcd"[: random.choice((3, 4))]]
        slots, spare_disk = random.choice((1, 1, 2)), random.choice((400, 2048)) * MIB
        for lab in labs:
            names = (f"{lab}{number + 1}" for number in range(random.choice((1, 2, 2))))
            desktops += [Desktop(name, campus, lab, slots, spare_disk, sees_signals=True) for name in names]
        link = random.choice((1, 4, 20)) * MIB
        plans.append(CampusPlan(campus, 4 * MIB, labs=tuple(LabPlan(lab, link) for lab in labs)))
    tuning = Tuning(longest_interval_seconds=60.0, least_draft_gain=-inf, earliest_save=30.0)
    layout = Layout(tuple(desktops), tuple(plans), tuning=tuning, imitates_snapshots=True)
    return replace(layout, plans=with_erased_labs(layout, random).plans)


def run_long_jobs(world: World, random: Random, users: Users) -> None:
    slots = sum(each.slots for each in world.layout.desktops)
    users.new_spec = _long_spec
    users.submit(max(1, round(slots * random.choice((0.3, 0.6, 1.0)))))
    world.clients.spawn(_watch_work_at_risk, world)
    world.run(FIRST_STOP_SECONDS)
    faults = Faults(world, Random(random.random()))
    kinds = random.sample(_stops(world, users, faults, random), random.choice((1, 2, 4)))
    for _ in range(STOPS):
        random.choice(kinds)()
        if random.random() < 0.3:  # its controller stutters meanwhile
            faults.pause_controller(random.uniform(0.5, 4.0))
        world.run(random.choice((30.0, 150.0, 400.0)))
    faults.stop()
    world.jobs_linger = False
    world.clients.spawn(users.see_jobs_through)
    has_ended = world.run_until(lambda: not audit.unfinished(world, users), FINISH_SECONDS, step=5.0)
    require(has_ended, "progress", "; ".join(audit.unfinished(world, users)[:3]))


async def _watch_work_at_risk(world: World) -> None:
    """`status` shows no less than what a job's one running instance has not saved."""
    while True:
        await sleep(LOOK_SECONDS)
        oracle, leader = world.oracle, world.leader
        if leader is None or world.network.blocked:
            continue
        running = [run for run in oracle.runs.values() if run.is_executing]
        for run in running:
            record = oracle.records[run.job]
            top = record.trial or record.runner
            is_heard = world.clock.now > run.machine.silent_until + NOTICE_SECONDS
            is_only = top and top.ticket == run.ticket and [each.job for each in running].count(run.job) == 1
            if is_heard and is_only and leader.storage.record(run.job) == record:
                least = (len(run.lines) - len(oracle.output(record)) - 1) * run.program.step_seconds
                shown = leader.reports.status(record.user, run.job).at_risk_seconds
                how = f"{run.job} is said to have {shown:.0f} s at risk, and has over {least:.0f}"
                require(shown >= least - RISK_SECONDS, "work at risk", how)


def _long_spec(random: Random, world: World) -> JobSpec:
    size = random.choice((4, 16, 48)) * MIB
    program = Program(10, 5.0, size=size, delta_size=size // random.choice((1, 8)), lingers=True)
    return program.spec()


def _stops(world: World, users: Users, faults: Faults, random: Random) -> list[Callable[[], None]]:
    def busy_host() -> Machine:
        machines = list(world.machines.values())
        return random.choice([each for each in machines if each.agent and each.agent.executing] or machines)

    def stop_agent() -> None:
        machine = busy_host()
        world.note("fault: an agent is stopped for a while", machine.node)
        machine.stop_agent(then=lambda: world.clock.after(random.choice((5.0, 300.0)), machine.start))

    def reclaim() -> None:
        machine = busy_host()
        world.note("fault: a host is reclaimed", machine.node)
        machine.lend(False)
        world.clock.after(random.choice((2.0, 20.0, 300.0)), machine.lend, True)

    def cut_off_and_lose_a_host() -> None:
        machine = busy_host()
        faults.cut_from_brokers(machine.desktop.campus, random.choice((60.0, 400.0)))
        world.clock.after(random.uniform(0, 50), faults.strike, machine)

    def pass_a_limit() -> None:
        machine = busy_host()
        if random.random() < 0.5:
            faults.cut_from_brokers(machine.desktop.campus, 90.0)
        world.clock.after(random.uniform(0, 40), machine.outgrow_a_job)

    async def ask_for_saves() -> None:
        await sleep(random.uniform(0, 120))
        for job, user in list(users.owners.items()):
            world.note("a user asked for a save", job)
            await users.call(lambda core, job=job, user=user: core.control.save(user, job))  # type: ignore[misc]

    def lose_a_host_and_ask_for_saves() -> None:
        faults.power_off_host()
        world.clients.spawn(ask_for_saves)

    others = [stop_agent, reclaim, pass_a_limit, cut_off_and_lose_a_host, lose_a_host_and_ask_for_saves]
    return [*reboot_faults(world, faults, random), *others, faults.kill_agent, faults.pause_host]
