"""Another campus answers each change of a rate, and its answer must not keep the rates changing."""

from math import inf

from tidepool.policy.bandwidth import MOST_PREEMPTIONS, Flow, LinkScheduler, Priority
from tidepool.policy.links import Link
from tidepool.policy.tuning import Tuning


def test_a_flow_that_is_slowed_and_freed_again_and_again_soon_leaves_the_others_alone():
    scheduler, link, rates = LinkScheduler(Tuning()), Link("lab", 100e6), []
    other = scheduler.request(Flow([link], 10**11, Priority.SAVE, 0.0, lambda: rates.append(other.rate)))
    urgent = scheduler.request(Flow([link], 10**9, Priority.RESTORE, 0.0))
    for ceiling in (10e6, inf) * 50:
        scheduler.limit(urgent, ceiling)
        scheduler.grant()
    assert len(rates) <= 2 * MOST_PREEMPTIONS + 2
    assert urgent.rate < other.rate
    scheduler.tick()
    scheduler.grant()
    assert urgent.rate > other.rate
