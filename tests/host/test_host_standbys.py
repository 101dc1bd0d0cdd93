"""Transcripts of when a host keeps a standby."""

import pytest

from tests.host.test_host_core import FIRST, SECOND, THIRD, holder, saved, transfer
from tidepool.host.core import events
from tidepool.model.host_messages import News, Prepare
from tidepool.model.job import JobRecord, JobState, Stamp
from tidepool.model.spec import GIB, Resources

MIB = 2**20


def commit(host, checkpoint, size=GIB, added=MIB):
    host.tell(transfer(checkpoint, size=added))
    host.tell(events.TransferEnded("7", "t", None, events.Copy(checkpoint, size, added)))
    return host.news(saved=saved(checkpoint), holders=("me", "third"))


def standing_by(**options):
    host = holder(**options)
    assert commit(host, SECOND) == "DropCopy KeepStandby"
    assert host.tell(events.StandbyKept("7", SECOND)) == ""
    assert host.holdings["7"].ready == SECOND
    return host


def take_the_slot(host):
    record = JobRecord("8", "ada", 1, JobState.QUEUED, Resources(), campus="north")
    return host.tell(Prepare("8", record, host.spec))


def test_a_standby_follows_each_save_and_goes_with_the_job():
    host = standing_by()
    assert commit(host, THIRD) == "DropCopy KeepStandby"
    assert host.work[-1].checkpoint == THIRD
    host.tell(events.StandbyKept("7", THIRD))
    assert host.news(state=JobState.CANCELLED) == "DropCopy DropStandby"
    assert not host.core.is_busy


@pytest.mark.parametrize(("size", "added"), [(GIB, GIB // 3), (100 * MIB, MIB), (GIB, 0), (20 * GIB, MIB)])
def test_none_is_made_for_much_change_a_small_state_or_a_tight_disk(size, added):
    assert commit(holder(), SECOND, size, added) == "DropCopy"


def test_it_is_given_up_once_the_job_changes_much():
    host = standing_by()
    assert commit(host, THIRD, added=GIB) == "DropCopy DropStandby"
    assert host.holdings["7"].ready is None


def test_it_waits_while_the_slot_is_taken_and_then_catches_up():
    host = standing_by()
    assert take_the_slot(host) == "MakeCandidate"
    assert commit(host, THIRD) == "DropCopy"
    assert host.tell(News("8", None, Stamp(1, "term", "seal"))) == "Remove KeepStandby"


def test_an_update_stops_for_the_owner():
    host = holder()
    commit(host, SECOND)
    assert host.tell(events.Lending(False)) == "DropStandby"
    assert host.tell(events.StandbyKept("7", SECOND)) == "DropStandby"
    assert host.holdings["7"].ready is None


def test_its_disk_counts_as_free_and_is_given_up_first():
    host = standing_by(disk=8 * GIB)
    assert host.core.hello(1, 0, None, 0.0).vitals.room.free.disk == 7 * GIB
    assert host.tell(transfer(FIRST, job="8", size=6 * GIB)) == "ReceiveCopy DropStandby"
    assert host.holdings["7"].ready is None


def test_the_job_s_own_candidate_keeps_it_until_it_is_prepared():
    host = standing_by(disk=8 * GIB)
    assert host.prepare() == "MakeCandidate"
    assert host.step(events.Prepared) == "DropStandby"


def test_a_failure_is_not_tried_again_before_the_next_save():
    host = holder()
    commit(host, SECOND)
    assert host.tell(events.StandbyKept("7", None)) == "DropStandby"
    assert host.news(reason="other news") == ""
    assert commit(host, THIRD) == "DropCopy KeepStandby"
