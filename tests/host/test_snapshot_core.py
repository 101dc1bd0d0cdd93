"""What a host's core does differently for a job that is saved by snapshots."""

import pytest
from msgspec.structs import replace

from tests.host.test_host_core import FIRST, SECOND, Script, saved
from tidepool.host.core import events
from tidepool.model.host_messages import Due
from tidepool.model.job import Cause, Outcome, Output, Proposal
from tidepool.model.job_paths import LONGEST_STRAGGLER_SECONDS
from tidepool.model.spec import SNAPSHOT, JobSpec

SPEC = JobSpec(("true",), checkpoint=SNAPSHOT)


def declined_for(host, seconds, pause):
    """The times of the tries."""
    tries, asked = [], host.tell(Due("7", 1, 1, 0.0, 120.0))
    while host.now < seconds:
        if asked == "SetDue":
            tries.append(host.now)
            assert host.step(events.SafePoint) == "Capture"
            host.now += pause
            host.step(events.CaptureFailed, "It has a datagram.", True, pause)
        asked = host.wait(host.core.next_wake - host.now)
    return tries


@pytest.mark.parametrize("pause", [0.002, 0.03, 2.0])
def test_a_declined_snapshot_is_soon_tried_again_and_then_costs_next_to_nothing(pause):
    tries = declined_for(Script(spec=SPEC).run(), 86_400, pause)
    assert tries[1] <= max(0.3, 6 * pause)
    assert len(tries) > 40
    assert len(tries) * pause / 86_400 < 0.0015


def test_one_very_long_pause_puts_the_next_try_off_by_no_more_than_the_interval():
    assert declined_for(Script(spec=SPEC).run(), 5000, 3600.0) == [0.0, 3720.0]


def test_a_decline_is_reported_until_a_snapshot_is_taken():
    host = Script(spec=SPEC).run()
    declined_for(host, 1, 0.03)
    assert (host.instance.trouble, host.instance.is_declined) == ("It has a datagram.", True)
    assert host.step(events.SafePoint) == "Capture"
    host.captured(FIRST)
    assert (host.instance.trouble, host.instance.is_declined) == ("", False)


def test_a_long_gap_does_not_cost_the_last_try_before_the_time_limit():
    tries = declined_for(Script(spec=SPEC, time_limit=5000.0).run(), 5000, 2.0)
    assert [moment for moment in tries if moment > 4900] == [4970]


def test_a_job_that_has_been_asked_is_saved_even_if_the_order_is_put_off():
    """Its sandbox would report the same safe point for ever."""
    host = Script(spec=SPEC).run().save(FIRST)
    assert host.tell(Due("7", 1, 2, 0.0, 120.0)) == "SetDue"
    host.tell(Due("7", 1, 2, 60.0, 120.0))
    assert host.step(events.SafePoint) == "Capture"


@pytest.mark.parametrize(("role", "work"), [("runner", "UploadOutput SetDue"), ("trial", "")])
def test_output_that_piles_up_is_uploaded_at_once_and_makes_a_snapshot_due(role, work):
    host = Script(spec=SPEC).run(role)
    assert host.step(events.OutputPiledUp) == work
    assert not any(each.at_safe_point for each in host.work[:1])


def test_an_end_that_cannot_be_captured_is_not_tried_again_at_once_near_its_time_limit():
    host = Script(spec=SPEC, time_limit=10.0).run()
    host.step(events.Stopped, Outcome(Cause.EXITED, 0))
    host.now += 30
    assert host.tell(events.Wake()) == "Capture"
    assert host.step(events.CaptureFailed) == ""


def test_a_snapshot_that_does_not_end_is_reported_until_it_does():
    host = Script(spec=SPEC).run()
    assert host.step(events.SafePoint) == "Capture"
    host.wait(59)
    assert not host.instance.trouble
    host.wait(2)
    assert "under way" in host.instance.trouble
    host.captured(FIRST)
    assert not host.instance.trouble


@pytest.mark.parametrize("dies_after", [None, 0.0, LONGEST_STRAGGLER_SECONDS])
def test_a_snapshot_under_way_as_the_agent_stops_counts_once_the_job_has_outlived_its_pause(dies_after):
    host = Script(spec=SPEC).run()
    host.wait(30)
    assert host.step(events.SafePoint) == "Capture"
    assert host.tell(events.Leaving()) == "Hurry"
    host.wait(3)
    host.captured(FIRST)
    assert host.instance.proposal is None
    if dies_after != 0:
        host.wait(LONGEST_STRAGGLER_SECONDS)  # for which process 1 may hold its exit back
        assert host.instance.proposal is None
    if dies_after is not None:
        host.step(events.Stopped, Outcome(Cause.EXITED, 0))
    host.wait(1 + LONGEST_STRAGGLER_SECONDS * (dies_after == 0))
    if dies_after is not None:
        assert (host.instance.proposal, host.instance.ending.outcome.cause) == (None, Cause.LOST)
    else:
        assert host.instance.proposal.checkpoint == FIRST and not host.instance.ending


def test_a_job_that_was_saved_ten_seconds_ago_is_saved_again_as_the_agent_stops():
    host = Script(spec=SPEC).run()
    host.wait(30)
    assert host.step(events.SafePoint) == "Capture"
    proposal = Proposal(FIRST, Output(), (), 1, 1, 0.0, 0.0)
    host.step(events.Captured, replace(proposal, ran_seconds=30.0), events.Copy(FIRST, 1, 1))
    host.news(saved=saved(FIRST))
    host.wait(10)
    assert (host.tell(events.Leaving()), host.wait(1)) == ("Hurry", "SetDue")


@pytest.mark.parametrize("is_decided", [False, True])
def test_a_save_in_flight_as_the_agent_stops_is_followed_by_a_last_one(is_decided):
    host = Script(spec=SPEC).run()
    host.wait(30)
    assert host.step(events.SafePoint) == "Capture"
    host.captured(FIRST)
    assert (host.tell(events.Leaving()), host.wait(1)) == ("Hurry", "")
    assert (host.news(saved=saved(FIRST)) if is_decided else host.wait(1)) == "SetDue"
    assert host.step(events.SafePoint) == "Capture"
    [capture] = host.work
    assert (capture.stays_stopped, capture.base, capture.follows) == (
        True,
        None,
        None if is_decided else FIRST,
    )
    assert host.captured(SECOND) == "Kill PersistCopy"  # its note, since no `Parked` came
    host.news(saved=saved(FIRST))
    host.news(saved=saved(SECOND))
    assert host.instance.ending.outcome.cause is Cause.LOST


def test_an_exit_with_85_brings_a_snapshot_forward_unless_the_last_is_recent():
    host = Script().run()
    assert host.step(events.Restarted) == "SetDue"
    host.save(FIRST)
    assert host.step(events.Restarted) == ""
    assert host.wait(5) + host.step(events.Restarted) == "SetDue"
