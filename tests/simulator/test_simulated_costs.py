"""What saving costs a job and its host's owner, for Tidepool and the baselines alike."""

from pathlib import Path

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from drills.scenario import Action, Churn, ClassChanges, Fault, Hosts, Load, read_scenario
from drills.simulator import sweep, tables
from drills.simulator.accounts import Part
from drills.simulator.baselines.plans import PLANS
from drills.simulator.clock import Clock
from drills.simulator.costs import Costs
from drills.simulator.figures import play
from drills.simulator.servers import EARLY_SECONDS
from drills.simulator.slices import Slice, new_pool, play_slice
from drills.simulator.streams import Load as Bytes
from drills.simulator.streams import Stream
from drills.simulator.wires import Wire
from drills.trace import outages
from tidepool.host.core import events
from tidepool.model.host_messages import TransferFault
from tidepool.policy.tuning import Tuning
from tidepool.site.fleet import Host

CALM = replace(read_scenario(Path(__file__).with_name("tiny.toml")), churn=Churn(), faults=())
HOSTS = sum(lab.hosts for lab in CALM.labs)
both = pytest.mark.parametrize("policy", [Tuning(), PLANS["campus"]], ids=["tidepool", "campus"])


def simulate(scenario, policy):
    pool = new_pool(scenario, 1, policy, Costs())
    return pool.accounts, play(pool, scenario, drain=False, each_hour=int)


def lost(accounts, part):
    return sum(hour.lost[part] for hour in accounts.hours)


def with_jobs(scenario, **changes):
    return replace(scenario, jobs=(replace(scenario.jobs[0], **changes),))


def with_writes(scenario, daily):
    return replace(scenario, campuses=tuple(replace(c, daily_writes=int(daily)) for c in scenario.campuses))


def with_memory(scenario, memory):
    labs = (tuple(replace(lab, memory=memory) for lab in campus.labs) for campus in scenario.campuses)
    return replace(
        scenario,
        campuses=tuple(replace(c, labs=each) for c, each in zip(scenario.campuses, labs, strict=True)),
    )


@both
def test_a_program_pays_for_its_own_saving_and_is_saved_less_often(policy):
    plain, slow = simulate(CALM, policy)[0], simulate(with_jobs(CALM, save_time=5.0), policy)[0]
    assert lost(plain, Part.OWN) < 1e-4 * sum(job.kept for job in plain.jobs)  # its looks at TIDEPOOL_DUE
    assert lost(slow, Part.OWN) == pytest.approx(5 * (slow.saves + slow.drafts), rel=0.1)
    assert slow.saves + slow.drafts < (plain.saves + plain.drafts) / 2


@both
def test_jobs_lose_the_agents_cpu_where_no_core_is_spare(policy):
    spare, tight = (simulate(replace(CALM, hosts=Hosts(cores=cores)), policy)[0] for cores in (4, 1))
    assert lost(tight, Part.CPU) > 10 * lost(spare, Part.CPU) > 0


@both
def test_two_holders_write_each_first_copy(policy):
    scenario = replace(with_jobs(CALM, working_set=1, input_size=0), duration=900.0)
    accounts, figures = simulate(
        scenario, policy if isinstance(policy, Tuning) else replace(policy, local_copy=False, sends="delta")
    )
    assert 2 <= accounts.written / (len(accounts.jobs) * CALM.jobs[0].state[0]) < 3.2  # and perhaps a replica
    assert figures["written_gb_a_host_a_day"]["mean"] == pytest.approx(accounts.written / 1e9 / HOSTS * 96)


def test_a_directory_that_no_memory_holds_stalls_a_job_that_rewrites_it():
    heavy = replace(with_jobs(CALM, change_time=3.0, memory=100 << 20), duration=600.0)
    roomy, tight = (simulate(with_memory(heavy, memory), Tuning())[1] for memory in (1 << 30, 100 << 20))
    assert roomy["lost_percent"] < 15 and tight["lost_percent"] > 80


def test_a_job_that_starts_again_in_memory_does_not_lose_its_slot_to_a_new_job():
    full = read_scenario(Path(__file__).parents[2] / "drills/scenarios/peak-exchange.toml")
    accounts, _ = simulate(replace(full, faults=(), duration=300.0), Tuning())
    assert len(accounts.restores) > 10
    assert max(each.down_seconds for each in accounts.restores) < 1.5


def test_a_draft_that_finds_no_memory_is_not_offered_again_at_once(monkeypatch):
    monkeypatch.setattr(Host, "spare_memory", 1 << 40)  # or the controller would know not to offer it
    memory = 400 << 20  # so little that none is borrowed
    scenario = with_memory(with_jobs(CALM, working_set=190 << 20, change_time=1e4, memory=memory), memory)
    accounts, _ = simulate(replace(scenario, duration=600.0, load=Load(backlog=1)), Tuning())
    assert 0 < accounts.refusals["full"] < 10 * HOSTS


def test_two_streams_share_one_load():
    clock, arrived = Clock(), []
    load = Bytes(clock, 100.0, lambda: arrived.append(clock.now))
    first, second = (Stream(load, [Wire(name, 10.0, 1.0)]) for name in "ab")
    first.pace(10)
    clock.at(4.0, second.pace, 5)
    clock.run(20.0, int)
    assert (arrived, first.rate, second.rate) == ([pytest.approx(8.0)], 0, 0)


def test_a_baselines_trial_does_not_wait_for_a_host_that_is_off():
    scenario = replace(CALM, duration=900.0, faults=(Fault(600.0, Action.POWER_OFF, "north", 200.0),))
    hosts = tuple(replace(scenario.faults[0], target=lab.name) for lab in CALM.campuses[0].labs[:1])
    quick, slow = (
        simulate(replace(scenario, faults=hosts), replace(PLANS["server"], trials=trials))[0]
        for trials in (True, False)
    )
    assert lost(quick, Part.DETECTION) < 4 * len(quick.restores) < lost(slow, Part.DETECTION) / 10


def test_a_ragged_class_change_takes_the_same_hosts_a_little_later():
    sharp = ClassChanges(600.0, 600.0, 3600.0, 1.0, 0.5)
    first, second = (
        {each.nodes: each.at for each in outages(replace(CALM, churn=Churn(classes=classes)), 1)}
        for classes in (sharp, replace(sharp, spread=300.0))
    )
    assert first.keys() == second.keys() and set(first.values()) == {600.0}
    assert len(set(second.values())) == len(second) and all(600 < at < 900 for at in second.values())


def test_a_blackout_takes_all_the_hosts_of_one_campus_twice_a_week():
    scenario = replace(sweep.scenario_of("blackout", 166), churn=Churn())
    campus_of = {node.name: node.campus for node in scenario.nodes() if node.lab}
    blackouts = [each for each in outages(scenario, 1) if each.cause == "any-campus"]
    assert [each.until - each.at for each in blackouts] == pytest.approx([7200, 7200])
    for each in blackouts:
        assert set(each.nodes) == {name for name in campus_of if campus_of[name] == campus_of[each.nodes[0]]}


@both
def test_a_slice_begins_with_the_faults_that_are_in_force(policy):
    scenario = replace(
        CALM, duration=4 * 3600.0, faults=(Fault(60.0, Action.POWER_OFF, "north-1", 4 * 3600.0),)
    )
    books = play_slice(Slice(scenario, 1, policy, Costs(), 2, 3, 1))
    assert books.lent_in_window == pytest.approx((HOSTS - 4) * 3600)
    assert books.kept_in_window > 7.5 * 3600 and not books.restores


def test_the_machines_of_a_sweep_cover_each_hour_once(tmp_path, monkeypatch):
    monkeypatch.setattr(sweep, "scenario_of", lambda variant, hours: replace(CALM, duration=5 * 3600.0))
    monkeypatch.setattr(sweep.os, "environ", dict(sweep.os.environ))
    options = "--variant small --policy tidepool --policy server --hours 2 --warm-up 1 --cores 1 --machines 3"
    for machine in "012":
        result = CliRunner().invoke(
            sweep.main, [str(tmp_path / machine), *options.split(), "--machine", machine]
        )
        assert result.exit_code == 0, result.output
    assert len(list(tmp_path.glob("*/*.books"))) == 3
    rows = [[cell.strip() for cell in line.split("|")] for line in tables.of([tmp_path]).splitlines()[2:4]]
    assert {(row[2], row[3]) for row in rows} == {("tidepool", "2"), ("server", "2")}


def test_a_sweep_counts_none_of_the_time_in_which_uplinks_are_fast(tmp_path):
    result = CliRunner().invoke(sweep.main, [str(tmp_path), "--warm-up", "0", "--minutes", "0"])
    assert result.exit_code == 2 and "--warm-up" in result.output
    assert 3600 * min(each.warm_up_hours for each in sweep.VARIANTS.values()) > EARLY_SECONDS


def four_slots(running, memory):
    labs = (
        tuple(replace(lab, hosts=1, slots=4, memory=memory) for lab in campus.labs)
        for campus in CALM.campuses
    )
    campuses = tuple(replace(campus, labs=each) for campus, each in zip(CALM.campuses, labs, strict=True))
    return replace(CALM, campuses=campuses[:1], duration=900.0, load=Load(running=running))


def test_a_directory_that_is_larger_than_its_slots_share_takes_the_hosts_free_memory():
    scenario = with_jobs(four_slots(6, 600 << 20), change_time=3.0, memory=100 << 20)
    accounts, _ = simulate(scenario, Tuning())
    assert [hour.lost[Part.DISK] for hour in accounts.hours] < [6 * 300.0]
    assert min(job.kept for job in accounts.jobs) > 500


def test_jobs_leave_a_core_to_spare_while_they_can():
    pool = new_pool(four_slots(9, 32 << 30), 1, Tuning(), Costs())
    pool.run(60.0)
    assert [len(desktop.runs) for desktop in pool.desktops.values()] == [3, 3, 3]


def test_a_holder_that_refuses_the_base_of_a_draft_is_not_asked_again_at_once():
    pool = new_pool(with_writes(with_jobs(CALM, change_time=3000.0), 1e9), 1, Tuning(), Costs())
    jobs = pool._servers.campuses["north"].state.jobs
    while not (
        drafting := [j for j in jobs.values() if j.save.phase.name == "DRAFTING" and j.pace.drafts_to]
    ):
        assert pool.clock.now < 1200
        pool.run(pool.clock.now + 0.05)
    job = drafting[0]
    holder, refused = pool.desktops[job.pace.drafts_to.name], job.record.next_number
    saves = job.record.checkpoint.number
    holder.handle(events.DiskMeasured(0, 0))
    for checkpoint in list(holder.store.shelves[job.id].copies):
        holder.store.drop(job.id, checkpoint)
        holder.handle(events.CopyDamaged(job.id, checkpoint))
    for carriage in [each for each in holder.carriages.values() if each.order.job == job.id]:
        pool.transfers.end(carriage, TransferFault.NO_BASE)
    pool.run(pool.clock.now + 120)
    assert pool.accounts.refusals["full"] < 20 and pool.protected(job.id).number >= refused
    job.spec = replace(job.spec, checkpoint_every=60)  # the budget alone allows no save for an hour
    pool.run(pool.clock.now + 120)
    assert job.record.checkpoint.number > saves and pool.accounts.refusals["full"] < 20
