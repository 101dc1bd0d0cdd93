"""A transfer of a few seconds is ordered once, at one rate, and yet nothing starves or crawls."""

from random import Random

import pytest

from tests.policy.test_policy_bandwidth import MB, Lab, rates
from tidepool.policy.bandwidth import PATIENT_TICKS, Flow, LinkScheduler, Priority
from tidepool.policy.links import Link


class QuickLab(Lab):
    def start(self, *arguments, **traits):
        return super().start(*arguments, is_quick=True, **traits)

    def wait(self):
        for _ in range(PATIENT_TICKS):
            self.scheduler.tick()
            self.scheduler.grant()


@pytest.mark.parametrize("priority", [Priority.REPAIR, Priority.FIRST_SAVE, Priority.SAVE])
def test_what_is_more_urgent_goes_next_and_changes_no_rate(priority):
    lab = QuickLab()
    save, _, urgent = lab.start(200), lab.start(200), lab.start(40, priority)
    assert (rates(save), urgent.rate) == ([100], 0)
    lab.end(save)
    assert urgent.rate >= 80 * MB


def test_a_restore_takes_the_link_from_a_save_but_not_from_a_restore():
    lab = QuickLab()
    save, restore = lab.start(200), lab.start(200, Priority.RESTORE, since=1)
    older = lab.start(200, Priority.RESTORE)
    assert rates(save, restore, older) == [10, 90, 0]
    lab.end(restore)
    lab.end(older)
    assert rates(save) == [100]


def test_one_that_stalls_does_not_keep_the_link():
    lab = QuickLab()
    lab.start(200)
    small = lab.start(4)
    lab.wait()
    assert small.rate >= 2 * MB


def test_one_that_began_slowly_is_not_left_so_on_an_empty_link():
    lab = QuickLab()
    other, slow = lab.start(100, links=[lab.link, Link("host", 70 * MB)]), lab.start(200)
    lab.end(other)
    assert rates(slow) == [30]
    lab.wait()
    assert rates(slow) == [100]


def test_a_long_transfer_and_quick_ones_take_from_each_other_at_once():
    lab = QuickLab()
    quick, long = lab.start(200), lab.start(9000)
    assert rates(quick, long) == [90, 10]
    lab.end(quick)
    assert rates(long) == [100]
    assert rates(lab.start(200), long) == [90, 10]


def test_a_stream_of_restores_leaves_a_save_its_floor():
    lab = QuickLab()
    first, second, _ = (lab.start(200, Priority.RESTORE) for _ in range(3))
    save = lab.start(200)
    lab.end(first)
    assert rates(second, save) == [90, 10]


def crowd(count, monkeypatch):
    """For each of 200 copies among four labs: the looks, the rates given, and the links' use."""
    chance, lab, looks, serve = Random(1), QuickLab(), [], LinkScheduler._serve
    outward, inward = ([Link(str(number), 20 * MB) for number in range(4)] for _ in range(2))
    flows, use = [], 0.0
    for since in range(count):
        links = [Link("host", 25 * MB, is_shared=False), chance.choice(outward), chance.choice(inward)]
        flow = Flow(links, 10 * MB, Priority.SAVE, chance.uniform(0, since), lab.count)
        flow.is_quick = True
        flows.append(lab.scheduler.request(flow))
    lab.scheduler.grant()
    with monkeypatch.context() as patch:
        patch.setattr(LinkScheduler, "_serve", lambda *given: looks.append(serve(*given)))
        for _ in range(200):
            flows.remove(done := chance.choice([flow for flow in flows if flow.rate]))
            lab.end(done)
            use += sum(link.granted / link.budget for link in outward) / 4
    return len(looks) / 200, lab.changes / 200, use / 200


def test_a_grant_costs_the_same_however_long_the_queue_and_the_links_stay_full(monkeypatch):
    for count in (400, 4000):
        looks, changes, use = crowd(count, monkeypatch)
        assert looks < 10 and changes < 1.05 and use > 0.9


def test_a_quick_spare_copy_starts_only_where_nothing_else_waits_and_then_keeps_its_rate():
    lab = QuickLab()
    first, second = lab.start(200, links=[lab.link, Link("host", 92 * MB)]), lab.start(200)
    spare = lab.start(1 / 2, Priority.SPARE)
    assert spare.rate == second.rate == 0
    lab.end(first)
    lab.end(second)
    rate = spare.rate
    lab.start(200)
    assert spare.rate == rate > 0


def test_restores_in_a_long_queue_of_their_like_go_many_at_once():
    """A grant lies unused while hosts connect, sync and report."""
    lab = QuickLab()
    saves = [lab.start(20) for _ in range(100)]
    lab.end(saves[0])
    first = lab.start(20, Priority.RESTORE)
    assert first.rate >= 50 * MB
    others = [lab.start(20, Priority.RESTORE) for _ in range(60)]
    for flow in (*saves[1:], first, *(each for each in others if each.rate)):
        lab.end(flow)
    assert sum(flow.rate > 0 and not flow.is_suspended for flow in others) >= 10
