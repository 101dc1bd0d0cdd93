from random import Random

import pytest

from tidepool.policy.links import Link
from tidepool.policy.rationing import Flow, Priority, Rationing

MB = 1 << 20


def started(rationing, link, size, worth):
    flow = Flow(None, [link], size, worth, 0.0)
    rationing.request(flow)
    rationing.grant()
    return flow


def test_a_save_waits_for_the_link_and_then_has_all_of_it():
    rationing, link = Rationing(), Link("lab", 100 * MB)
    first, second = (started(rationing, link, 1000 * MB, Priority.SAVE) for _ in range(2))
    assert (first.rate, second.rate) == (100 * MB, 0)
    rationing.close(first)
    assert rationing.grant() == [second] and second.rate == 100 * MB


@pytest.mark.parametrize(
    ("size", "worth", "rate"), [(3000 * MB, Priority.RESTORE, 98), (50 * MB, Priority.SAVE, 20)]
)
def test_a_restore_or_a_small_save_overtakes(size, worth, rate):
    rationing, link = Rationing(), Link("lab", 100 * MB)
    heavy = started(rationing, link, 1000 * MB, Priority.SAVE)
    urgent = started(rationing, link, size, worth)
    assert (round(urgent.rate / MB), round(heavy.rate / MB)) == (rate, 100 - rate)


@pytest.mark.parametrize(
    ("size", "worth", "rate"), [(3000 * MB, Priority.RESTORE, 100), (50 * MB, Priority.SAVE, 80)]
)
def test_an_overtaken_save_is_sped_up_again_only_if_it_gains_much(size, worth, rate):
    rationing, link = Rationing(), Link("lab", 100 * MB)
    heavy = started(rationing, link, 1000 * MB, Priority.SAVE)
    rationing.close(started(rationing, link, size, worth))
    rationing.grant()
    assert round(heavy.rate / MB) == rate


def test_overdue_saves_start_beside_their_equals_but_none_is_left_to_crawl():
    rationing, link = Rationing(), Link("lab", 100 * MB)
    first, *late = (started(rationing, link, 1000 * MB, Priority.SAVE) for _ in range(60))
    for flow in late:
        rationing.hasten(flow)
    assert [round(flow.rate / MB) for flow in (first, *late) if flow.rate] == [60, 20, 20]


@pytest.mark.parametrize("seed", range(20))
def test_no_link_passes_its_budget_and_every_transfer_gets_its_turn(seed):
    chance, rationing = Random(seed), Rationing()
    links = [Link(str(number), chance.choice((10, 100, 300)) * MB) for number in range(6)]
    flows = []
    for step in range(300):
        moving = [flow for flow in flows if flow.rate]
        if step < 200 and chance.random() < 0.5:
            size = chance.choice((1, 50, 2000)) * MB
            flows.append(Flow(None, chance.sample(links, 3), size, chance.choice(list(Priority)), step))
            rationing.request(flows[-1])
        elif step < 200 and flows and chance.random() < 0.2:
            rationing.hasten(chance.choice(flows))
        elif moving:
            flows.remove(done := chance.choice(moving))
            rationing.close(done)
        rationing.grant()
        for link in links:
            assert link.granted == sum(flow.rate for flow in flows if link in flow.links) <= link.budget
    assert not flows and not any(link.granted or link.owed_bytes for link in links)


@pytest.mark.parametrize("worth", [Priority.RESTORE, Priority.SAVE])
def test_a_slight_save_waits_for_nothing_on_a_crowded_link(worth):
    rationing, link = Rationing(), Link("lab", 25 * MB)
    for _ in range(50):
        rationing.hasten(started(rationing, link, 32 * MB, worth))
    for _ in range(10):
        slight = started(rationing, link, 16_000, Priority.SAVE)
        assert slight.size / slight.rate <= 0.25
    assert link.granted <= link.budget


def test_a_crawling_save_gets_the_link_once_a_restore_waits_for_it():
    rationing, link = Rationing(), Link("lab", 100 * MB)
    heavy, awaited = (started(rationing, link, size * MB, Priority.SAVE) for size in (9000, 500))
    rationing.promote(awaited)
    assert (round(awaited.rate / MB), round(heavy.rate / MB)) == (98, 2)
