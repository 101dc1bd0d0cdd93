"""A host that could miss harm to a job gets none, unless the administrator allows it."""

import pytest
from msgspec.structs import replace

from drills.chaos.layout import Desktop, grid
from drills.chaos.machine import Machine
from tests.chaos.scripted import Pool
from tests.site.test_site_hosts import benched
from tidepool.config.fleet_file import CampusEntry, LabEntry


@pytest.mark.parametrize(
    ("campus", "still_benched"),
    [
        (CampusEntry("north", unsafe_hosts=True), 0),
        (CampusEntry("north", labs=(LabEntry("north-a", unsafe_hosts=True),)), 2),
    ],
)
def test_unsafe_hosts_take_jobs_only_while_they_are_allowed(monkeypatch, campus, still_benched):
    offer = Desktop.offer.fget
    monkeypatch.setattr(Desktop, "offer", property(lambda self: replace(offer(self), unsafe="No BPF.")))
    monkeypatch.setattr(Machine, "has_been_broken", property(lambda _: True, lambda *_: None), raising=False)
    pool = Pool(grid("north", 3, 1))
    job = pool.submit()
    pool.run(30)
    assert not pool.starts(job) and "unsafe" in pool.status(job).reason
    assert pool.host("north-a1").reason.startswith("No BPF. It takes no jobs unless")
    pool.call(lambda core: core.members.apply_plans([campus.plan]))
    pool.until_state(job, "running")
    assert len(benched(pool)) == still_benched
    pool.call(lambda core: core.members.apply_plans([CampusEntry("north").plan]))
    pool.until(lambda: len(benched(pool)) == 3)


@pytest.mark.parametrize(
    ("diskless", "is_saved"), [(("north-a1",), True), (("north-a1", "north-b1", "north-c1"), False)]
)
def test_a_copy_in_a_diskless_hosts_memory_never_counts_as_saved(monkeypatch, diskless, is_saved):
    offer = Desktop.offer.fget
    monkeypatch.setattr(
        Desktop, "offer", property(lambda self: replace(offer(self), is_diskless=self.name in diskless))
    )
    pool = Pool(grid("north", 4, 1))
    jobs = [pool.submit() for _ in range(2)]
    pool.run(300)
    for view in map(pool.status, jobs):
        assert (view.state, view.saved_checkpoint > 0) == ("running", is_saved)
        assert {each.host for each in view.holders}.isdisjoint(diskless)
