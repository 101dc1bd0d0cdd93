"""No host writes much more than the others."""

from msgspec.structs import replace

from drills.scenario import MB
from tests.simulator.test_simulated_costs import with_writes
from tests.simulator.test_simulated_pacing import NORTH, run, with_links

DAILY = 19e9
ROOMY = with_writes(with_links(NORTH, 600 * MB), DAILY)


def with_labs(scenario, *changes):
    [campus] = scenario.campuses
    labs = tuple(replace(campus.labs[0], name=f"north-{n}", **each) for n, each in enumerate(changes))
    return replace(scenario, campuses=(replace(campus, labs=labs),))


def test_a_lab_of_one_host_does_not_draw_every_copy_to_its_idle_link():
    """One first copy of each job would be over twice its budget for the day."""
    scenario = with_labs(with_writes(ROOMY, 2e9), {"hosts": 1}, *[{"hosts": 8, "link": 8 * MB}] * 3)
    pool, jobs = run(replace(scenario, load=replace(scenario.load, running=20)), 3600)
    assert len(jobs) == 20 and all(job.record.saved for job in jobs)
    assert max(desktop.hardware.written for desktop in pool.desktops.values()) < 2e9


def test_no_disk_is_spared_by_putting_both_copies_on_one_supply_of_power():
    runs = {"hosts": 6, "labels": ("runs",), "power": "c"}
    scenario = with_labs(ROOMY, runs, {"power": "a"}, {"power": "a"}, {"power": "b"})
    kind = replace(scenario.jobs[0], labels=("runs",), at=2000.0, count=6)
    pool, _ = run(replace(scenario, jobs=(kind,), load=replace(scenario.load, running=0)), 1700)
    for desktop in pool.desktops.values():
        desktop.hardware.written += 10 * DAILY * (desktop.lab == "north-3")
    pool.run(2 * 3600)
    jobs = pool._servers.campuses["north"].state.jobs.values()
    assert [{host.lab.power for host in job.save.holders} for job in jobs] == [{"a", "b"}] * 6
