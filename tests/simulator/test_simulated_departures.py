"""Real pages, the ways in which hosts and campuses go, and how the time is booked."""

from math import inf

import pytest
from msgspec.structs import replace

from drills.eligibility import Life, eligible_in
from drills.scenario import MB, Action, Fault, Load
from drills.simulator.accounts import Part
from drills.simulator.baselines.plans import PLANS
from drills.simulator.costs import Costs
from drills.simulator.figures import play
from drills.simulator.places import Lent, Places, Seat, Size
from drills.simulator.slices import new_pool
from tests.simulator.test_simulated_costs import CALM, lost, simulate, with_jobs
from tidepool.model.errors import TidepoolError
from tidepool.policy.tuning import Tuning

LONG = replace(with_jobs(CALM, length=(9e4,), checkpoint="snapshot"), duration=900.0)
LABS = tuple(lab.name for lab in CALM.labs)
with_the_server = pytest.mark.parametrize(
    "policy", [Tuning(), PLANS["server_deltas"]], ids=["tidepool", "server"]
)


def under(*faults, **changes):
    return replace(LONG, faults=faults, **changes)


def test_a_save_of_real_pages_costs_three_hosts_what_was_measured():
    costs, state, changed = Costs(), 1.45e9, 1.05e9
    for packing in (0.2, 0.8):
        runner = costs.capture(state, changed) + costs.seal(changed) + costs.survey(state, packing)
        runner += costs.pack(changed, packing)
        hop = costs.send(changed * packing) + costs.receive(state, changed, packing)
        writing = costs.write_per_gb * costs.written(state * packing, changed * packing) / 2**30
        assert 5.3 <= round((runner + 2 * (hop + writing)) / (changed / 1e9), 1) <= 8.3


@with_the_server
def test_pages_that_pack_spare_the_links_and_cost_cpu(policy):
    def totals(packing):
        jobs = with_jobs(LONG, packs_to=(packing,), working_set=1, input_size=0)
        scenario = replace(jobs, duration=300.0, campuses=LONG.campuses[:1], load=Load(running=2))
        pool = new_pool(scenario, 1, policy, Costs())
        play(pool, scenario, drain=False, each_hour=int)
        return sum(wire.carried for wire in pool.wires.labs), pool.accounts

    (noise_bytes, noise), (real_bytes, real) = totals(1.0), totals(0.25)
    assert real_bytes == pytest.approx(noise_bytes / 4, rel=0.05)
    assert real.written == pytest.approx(noise.written / 4, rel=0.05)
    assert lost(real, Part.CPU) > lost(noise, Part.CPU)


def test_a_reclaimed_host_saves_its_jobs_and_no_work_is_repeated():
    pool = new_pool(under(Fault(600.0, Action.RECLAIM, "north-1", 1000.0)), 1, Tuning(), Costs())
    pool.run(700.0)
    taken = [each for each in pool.desktops.values() if each.lab == "north-1"]
    assert all(each.connected and not each.runs for each in taken)
    assert {each.cause for each in pool.accounts.restores} == {"north-1"}
    assert lost(pool.accounts, Part.DETECTION) == lost(pool.accounts, Part.REDONE) == 0


def test_an_orderly_shutdown_gets_a_last_save_and_a_power_cut_does_not():
    rare = with_jobs(LONG, checkpoint_every=None, state=(20 * MB,), working_set=10 * MB)
    orderly, abrupt = (
        simulate(replace(rare, faults=(Fault(600.0, action, "runner", 180.0),)), Tuning())[0].restores
        for action in (Action.SHUT_DOWN, Action.POWER_OFF)
    )
    assert len(orderly) == len(abrupt) == 1 and orderly[0].redone_seconds < 3 < abrupt[0].redone_seconds


def test_hosts_come_back_from_a_reboot_with_their_disks():
    accounts, found = simulate(under(Fault(400.0, Action.SHUT_DOWN, "hosts", 180.0, name="reboot")), Tuning())
    assert found["restores"]["reboot"]["count"] == 8 and found["started_over"]["in_all"] == 0
    assert all(each.is_over and 160 < each.down_seconds < 240 for each in accounts.restores)


def test_a_job_whose_copies_were_all_erased_starts_over_and_only_the_servers_does_not():
    scenario = under(Fault(400.0, Action.POWER_OFF, "hosts", 180.0), erased=LABS)
    (accounts, ours), (_, servers) = (simulate(scenario, each) for each in (Tuning(), PLANS["server_deltas"]))
    assert ours["started_over"] == {"with_a_save": 8, "in_all": 8} and ours["jobs"] == 8
    assert all(150 < job.kept < 320 for job in accounts.jobs)
    assert ours["lost_percent"] == pytest.approx(sum(ours["lost_percent_by_part"].values()), abs=3)
    assert servers["started_over"]["in_all"] == 0


def test_when_every_lab_is_erased_hosts_keep_their_jobs_until_the_idle_ones_are_back():
    accounts, _ = simulate(under(Fault(400.0, Action.SHUT_DOWN, "hosts", 180.0), erased=LABS), Tuning())
    assert [round(each.redone_seconds) for each in accounts.restores] == [0] * 8


def test_a_campus_that_is_cut_off_saves_nothing_until_it_is_back():
    scenario = under(Fault(300.0, Action.CUT_OFF, "south", 250.0), load=Load(running=18))
    pool = new_pool(scenario, 1, Tuning(), Costs())
    pool.run(301.0)
    jobs = [job for job, record in pool._observer.records.items() if record.campus == "south"]
    own, before = pool._servers.campuses["south"], [pool.protected(job) for job in jobs]
    pool.run(549.0)
    assert len(jobs) > 3 and [pool.protected(job) for job in jobs] == before
    assert pool._servers.campuses["south"] is not own
    pool.run(1200.0)
    assert all(float(pool.protected(job).root) > 700 for job in jobs) and not pool.accounts.restores


@with_the_server
def test_jobs_run_again_after_a_campus_has_lost_power_with_its_controller(policy):
    scenario = under(Fault(300.0, Action.POWER_OFF, "south", 200.0), load=Load(running=18))
    accounts, _ = simulate(scenario, policy)
    assert len(accounts.restores) > 3 and all(each.is_over for each in accounts.restores)


def test_the_brokers_campus_cannot_be_cut_off():
    with pytest.raises(TidepoolError, match="has no broker"):
        new_pool(under(Fault(1.0, Action.CUT_OFF, "north")), 1, Tuning(), Costs())


def test_a_wait_for_a_link_is_not_booked_as_one_for_a_slot():
    def with_spare(hosts):
        """Twelve jobs lose their lab, and only one other can run them, which has none of their copies."""
        north, lab = LONG.campuses[0], LONG.labs[0]
        labs = [replace(lab, name=name, hosts=n, labels=("run",)) for name, n in (("a", 12), ("b", hosts))]
        labs += [replace(lab, name=name) for name in "cd"]
        faults = Fault(0.0, Action.POWER_OFF, "b", 890.0), Fault(900.0, Action.POWER_OFF, "a")
        campuses, load = (replace(north, labs=tuple(labs)),), Load(running=12)
        scenario = under(*faults, campuses=campuses, load=load, duration=1500.0)
        return simulate(with_jobs(scenario, labels=("run",), working_set=1), Tuning())[0]

    roomy, full = with_spare(12), with_spare(2)
    assert lost(roomy, Part.SLOT) < lost(roomy, Part.LINK) / 10
    assert lost(full, Part.SLOT) == pytest.approx(8 * 600, rel=0.05)  # four share two cores
    assert lost(full, Part.SLOT) + lost(full, Part.SHARED) == pytest.approx(10 * 600, rel=0.05)


def test_a_job_is_eligible_only_once_one_host_has_its_cores_and_memory():
    small, wide, large = Size(1, 1, 1), Size(1, 4, 1), Size(1, 1, 8)
    hosts = {"a": Size(4, 4, 8), "b": Size(4, 4, 8)}
    lives = [Life(0, 0, 50), Life(0, 0, 90), Life(0, 60, 200), Life(0, 150, 200), Life(0, inf, inf)]
    seats = [[Seat(0, "a")], [Seat(0, "b")], [Seat(60, "a")], [Seat(150, "b")], []]
    lent = [Lent(80, "b", False), Lent(120, "b", True)]
    room = Places(hosts, lent, [small, small, wide, large, large], seats)
    assert eligible_in(room, lives) == [0, 0, 50, 120, 200]
