from random import Random

import pytest

from tidepool.policy.bandwidth import Flow, LinkScheduler, Priority
from tidepool.policy.links import Link
from tidepool.policy.tuning import Tuning

MB = 1 << 20


class Lab:
    def __init__(self, budget=100 * MB):
        self.scheduler, self.link, self.changes = LinkScheduler(Tuning()), Link("lab", budget), 0

    def start(self, megabytes, priority=Priority.SAVE, since=0.0, links=None, **traits):
        flow = Flow(links or [self.link], int(megabytes * MB), priority, since, self.count)
        for name, value in traits.items():
            setattr(flow, name, value)
        self.scheduler.request(flow)
        self.scheduler.grant()
        return flow

    def end(self, flow):
        self.scheduler.close(flow)
        self.scheduler.grant()

    def count(self):
        self.changes += 1


def rates(*flows):
    return [round(flow.rate / MB) for flow in flows]


def test_like_saves_go_one_at_a_time_and_the_oldest_first():
    lab = Lab()
    first, third, second = (lab.start(1000, since=since) for since in (1, 3, 2))
    assert (rates(first), second.rate, third.rate) == ([100], 0, 0)
    lab.end(first)
    assert (rates(second), third.rate, lab.changes) == ([100], 0, 2)


@pytest.mark.parametrize(
    ("megabytes", "priority"),
    [(3000, Priority.RESTORE), (3000, Priority.REPAIR), (3000, Priority.FIRST_SAVE), (50, Priority.SAVE)],
)
def test_an_urgent_or_small_transfer_takes_all_but_the_floor_and_gives_it_back(megabytes, priority):
    lab = Lab()
    heavy = lab.start(1000)
    urgent = lab.start(megabytes, priority, since=9)
    assert rates(urgent, heavy) == [90, 10]
    lab.end(urgent)
    assert rates(heavy) == [100]


def test_a_save_starts_beside_any_number_of_restores():
    lab = Lab()
    restores = [lab.start(3000, Priority.RESTORE) for _ in range(50)]
    assert rates(lab.start(2000), restores[0]) == [10, 90]


@pytest.mark.parametrize("priority", list(Priority))
def test_a_tiny_save_waits_for_nothing_on_a_crowded_link(priority):
    lab = Lab(25 * MB)
    for _ in range(50):
        lab.start(32, priority)
    for tiny in [lab.start(1 / 64, since=9) for _ in range(10)]:
        assert tiny.size / tiny.rate <= 0.25
    assert lab.link.granted <= lab.link.budget


def test_inputs_whose_rate_cannot_change_leave_the_floor_to_a_save():
    lab = Lab()
    inputs = [lab.start(9000, Priority.RESTORE, is_fixed=True) for _ in range(5)]
    assert rates(lab.start(2000), *inputs) == [10, 90, 0, 0, 0, 0]


def test_a_spare_copy_takes_half_of_an_idle_link_and_none_of_a_busy_one():
    lab = Lab()
    spare = lab.start(100, Priority.SPARE)
    assert rates(spare) == [50]
    assert rates(lab.start(9000), spare) == [100, 0]


def test_a_crawling_save_gets_the_link_once_a_restore_waits_for_it():
    lab = Lab()
    light, awaited = lab.start(500), lab.start(9000)
    lab.scheduler.rerank(awaited, Priority.RESTORE, awaited.size)
    lab.scheduler.grant()
    assert rates(awaited, light) == [90, 10]


def test_what_a_transfer_cannot_use_goes_to_the_next():
    lab = Lab()
    slow, following = lab.start(1000, links=[lab.link, Link("host", 30 * MB)]), lab.start(1000, since=1)
    assert rates(slow, following) == [30, 70]
    lab.scheduler.limit(slow, 10 * MB)
    lab.scheduler.grant()
    assert rates(slow, following) == [10, 90]


def test_transfers_under_way_follow_a_new_budget():
    lab = Lab()
    flow = lab.start(9000)
    for budget in (1, 300):
        lab.link.budget = budget * MB
        lab.scheduler.refit()
        lab.scheduler.grant()
        assert rates(flow) == [budget]


@pytest.mark.parametrize("seed", range(40))
@pytest.mark.parametrize("is_quick", [False, True])
def test_no_link_passes_its_budget_none_idles_and_every_transfer_gets_its_turn(seed, is_quick):
    chance, lab = Random(seed), Lab()
    links = [Link(str(number), chance.choice((10, 100, 300)) * MB) for number in range(6)]
    flows = []
    for step in range(600):
        moving, draw = [flow for flow in flows if flow.rate], chance.random() if step < 300 else 1
        if draw < 0.5:
            size, priority = chance.choice((0.1, 1, 50, 2000)), chance.choice(list(Priority))
            path, is_fixed = chance.sample(links, 3), chance.random() < 0.1
            flows.append(
                lab.start(
                    size,
                    priority,
                    chance.uniform(0, step),
                    path,
                    is_fixed=is_fixed,
                    is_quick=is_quick and not is_fixed,
                )
            )
        elif flows and draw < 0.55:
            lab.scheduler.rerank(flow := chance.choice(flows), chance.choice(list(Priority)), flow.size)
        elif flows and draw < 0.6 and not (flow := chance.choice(flows)).is_fixed:
            lab.scheduler.limit(flow, chance.choice((1, 20, 500)) * MB)
        elif moving:
            flows.remove(done := chance.choice(moving))
            lab.scheduler.close(done)
        if step % 10 == 0:
            lab.scheduler.tick()
        lab.scheduler.grant()
        for link in links:
            assert link.granted == sum(flow.rate for flow in flows if link in flow.links) <= link.budget
        for flow in flows:
            assert flow.rate or any(link.spare < 0.7 * link.budget for link in flow.links)
    assert not flows and not any(link.granted or link.owed_bytes for link in links)


def test_behind_a_queue_small_transfers_go_slower_and_more_at_once():
    lab = Lab()
    alone = lab.start(5)
    assert rates(alone) == [50]
    lab.end(alone)
    flows = [lab.scheduler.request(Flow([lab.link], 5 * MB, Priority.SAVE, n, lab.count)) for n in range(20)]
    lab.scheduler.grant()
    assert rates(*flows) == [10] * 10 + [0] * 10


def test_a_restore_gets_half_of_a_link_that_transfers_of_every_size_are_using():
    scheduler, link = LinkScheduler(Tuning()), Link("lab", 280e6)
    for priority in (Priority.SAVE, Priority.FIRST_SAVE, Priority.REPAIR):
        for size in (100, 500, 3000, 8000):
            scheduler.request(Flow([link], size << 20, priority, 0.0))
    restore = scheduler.request(Flow([link], 100 << 20, Priority.RESTORE, 1.0))
    scheduler.grant()
    assert restore.rate >= link.budget / 2
