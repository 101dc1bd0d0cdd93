"""What a host's core does when a job passes a limit, or is edited."""

import pytest
from msgspec.structs import replace

from tests.host.test_host_core import FIRST, SECOND, SUCCESS, Script, saved
from tidepool.host.core import events
from tidepool.model.host_messages import Prepare
from tidepool.model.job import Cause, JobRecord, JobState, Outcome
from tidepool.model.reasons import Reason
from tidepool.model.spec import EXIT, GIB, JobSpec, Resources

MIB = 1 << 20
NEEDS = Resources(512 * MIB, 6 * GIB)


def running(role="runner", **spec):
    """On a host that lends 2 GB of memory and 50 GB of disk."""
    return Script(spec=JobSpec(("true",), memory=NEEDS.memory, **spec), needs=NEEDS).run(role)


def passes(host, used, cause=Cause.MEMORY_LIMIT):
    return host.step(events.PassedLimit, Outcome(cause, used=used))


def test_it_grows_in_place_without_waiting_for_anyone():
    host = running(max_memory=8 * GIB, max_disk=10 * GIB)
    assert passes(host, 600 * MIB) == "Resize"
    assert passes(host, 610 * MIB) == ""
    assert passes(host, 7 * GIB, Cause.DISK_LIMIT) == "Resize"
    assert host.instance.grown == Resources(900 * MIB, 10 * GIB, 0)
    assert host.vitals.room.free.memory == 2 * GIB - 900 * MIB
    assert host.news() == ""  # a record that has yet to hear of it takes nothing back
    assert host.news(needs=Resources(900 * MIB, 10 * GIB)) == "" and host.instance.grown is None
    assert passes(host, 1500 * MIB) == "Resize" and host.work[0].needs.memory == 1650 * MIB


@pytest.mark.parametrize("most", [None, 8 * GIB])
def test_with_no_more_to_be_had_here_it_stands_still_until_it_is_saved(most):
    host = running(max_memory=most)
    host.wait(100)
    assert passes(host, 2100 * MIB) == "SetDue"
    assert host.step(events.SafePoint) == "Capture" and host.work[0].stays_stopped
    assert host.step(events.CaptureFailed, "It has a datagram.", True) == "Continue"
    assert host.wait(1) == "SetDue"
    assert host.step(events.SafePoint) == "Capture"
    assert host.captured(FIRST) == "Kill" and host.instance.proposal.must_be_saved
    assert host.wait(300) == ""
    assert host.news(saved=saved(FIRST)) == "Remove"
    assert host.instance.ending.outcome == Outcome(Cause.MEMORY_LIMIT, used=2100 * MIB)
    assert host.instance.ran_seconds == 101


def test_a_save_in_flight_does_not_stand_for_the_last():
    host = running()
    host.step(events.SafePoint)
    host.captured(FIRST)
    host.wait(5)
    assert (passes(host, GIB), host.wait(1), host.step(events.SafePoint)) == ("", "SetDue", "Capture")
    assert host.captured(SECOND) == "Kill"
    host.news(saved=saved(FIRST))
    assert (host.instance.ending, host.instance.proposal.checkpoint) == (None, SECOND)
    assert "Remove" in host.news(saved=saved(SECOND))


def test_every_wait_for_the_last_save_ends():
    silent = running(checkpoint=EXIT)
    passes(silent, GIB)
    assert (silent.wait(29), silent.wait(1)) == ("", "Remove")
    for code, seconds in ((Reason.NO_SECOND_LAB, 10), ("", 600)):
        host = running()
        host.wait(100)
        passes(host, GIB)
        host.step(events.SafePoint)
        host.captured(FIRST)
        host.news(reason_code=code)
        assert (host.wait(seconds - 1), host.instance.ending) == ("", None)
        assert (host.wait(1), host.instance.ending.outcome.cause) == ("", Cause.MEMORY_LIMIT)
        assert "Remove" in host.news(state=JobState.HELD, runner=None)


def test_one_that_would_overrun_its_host_or_cannot_be_saved_ends_at_once():
    assert passes(running(checkpoint=EXIT), 2100 * MIB) == "Remove"
    assert passes(running(), 3 * GIB) == "Remove"
    assert passes(running(max_memory=4 * GIB), 3 * GIB) == "SetDue"
    assert passes(running("trial"), GIB) == "Remove"


@pytest.mark.parametrize(("most", "work"), [(None, "Capture"), (8 * GIB, "UploadEnd")])
def test_an_end_that_comes_first_counts_only_within_its_limits(most, work):
    host = running(max_memory=most)
    passes(host, 2100 * MIB)
    assert host.step(events.Stopped, SUCCESS) + host.wait(1) == work


def test_an_edit_is_followed_in_place_or_by_a_move_after_a_save():
    host = running()
    assert host.news(needs=Resources(256 * MIB, GIB)) == "Resize"
    assert host.vitals.room.free.memory == 2 * GIB - 256 * MIB
    assert host.news(needs=replace(NEEDS, memory=3 * GIB)) == "SetDue"
    assert host.step(events.SafePoint) == "Capture"
    host.captured(FIRST)
    assert host.news(saved=saved(FIRST)) == "Remove"
    assert host.instance.ending.outcome.detail_code == Reason.RESIZED


def test_one_whose_snapshot_is_declined_takes_no_more_than_is_lent_whatever_its_maximum():
    host = running(max_memory=100 * GIB)
    assert passes(host, 2100 * MIB) == "SetDue"
    assert host.step(events.SafePoint) == "Capture"
    assert host.step(events.CaptureFailed, "It has a semaphore.", True) == "Continue"
    assert passes(host, 3 * GIB) == "Remove"


def test_a_vm_gets_another_disk_in_place():
    host = running(runtime="vm")
    assert host.news(needs=replace(NEEDS, disk=7 * GIB)) == "Resize"


def test_a_guest_makes_way_for_a_job_that_grows():
    host = running(max_memory=2 * GIB)
    host.core.offer = replace(host.core.offer, jobs_a_core=2)
    host.step(events.MemoryUnused, 256 * MIB)
    record = JobRecord("8", "bob", 1, JobState.RESTORING, Resources(1700 * MIB, GIB), campus="north")
    assert host.tell(Prepare("8", record, JobSpec(("true",)), may_share=True)) == "MakeCandidate"
    host.step(events.MemoryUnused, 200 * MIB)
    assert passes(host, 600 * MIB) == "Resize Remove"
    assert (host.work[1].job, host.instance.grown.memory) == ("8", 900 * MIB)
