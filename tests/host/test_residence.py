"""When a host's core moves a job's directory into memory."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.host.test_host_core import FIRST, SECOND, Script, saved
from tidepool.host.core import events
from tidepool.host.core.instance import SETTLED_SECONDS
from tidepool.host.core.residence import memory_room
from tidepool.host.instance.residence import unless_outgrown
from tidepool.model.fleet import Offer
from tidepool.model.host_messages import News, Prepare
from tidepool.model.job import Cause, Outcome, Output, Proposal, Stamp
from tidepool.model.spec import GIB, VM, JobSpec, Resources


@pytest.mark.parametrize(("runtime", "work"), [("process", "Remove"), (VM, "")])
def test_a_job_is_moved_only_for_a_footprint_that_was_not_known_at_its_start(runtime, work):
    host = Script(spec=JobSpec(("true",), runtime=runtime, memory=2 * GIB))
    host.core._shared_memory = 100 * GIB
    host.prepare()
    assert host.work[0].memory_room == 0
    host.step(events.Prepared)
    host.grant()
    assert host.step(events.RewritesMuch, GIB) == work


def test_a_job_that_had_to_start_on_the_disk_moves_once_room_has_come_and_it_is_saved():
    host = Script(footprint=GIB * 3 // 2, needs=Resources(GIB))
    host.core.offer = host.core._capacity._offer = replace(
        host.core.offer, slots=2, total=Resources(2 * GIB, 50 * GIB, 2)
    )
    host.core._shared_memory = 100 * GIB
    host.tell(Prepare("8", replace(host.record, id="8", footprint=0), host.spec))
    host.run().wait(SETTLED_SECONDS)
    assert host.save(FIRST).instance.ending is None
    host.tell(News("8", None, Stamp(1, "term", "seal")))
    host.wait(SETTLED_SECONDS)
    assert host.step(events.SafePoint) == "Capture"
    assert host.captured(SECOND) == ""
    assert "Remove" in host.news(saved=saved(SECOND))
    assert host.instance.ending.outcome.footprint == GIB * 3 // 2


def test_what_a_job_does_not_use_serves_saving_only_while_it_runs_and_is_offered_to_no_other_job():
    host = Script().run()
    least, room = host.core.draft_bytes, host.vitals.room
    host.step(events.MemoryUnused, GIB)
    assert (least < GIB, host.core.draft_bytes, host.vitals.room) == (True, GIB, room)
    host.tell(News("7", None, Stamp(1, "term", "seal")))
    assert host.core.draft_bytes == 2 * GIB


def test_copies_get_the_disk_that_a_directory_in_memory_leaves_but_its_owner_never_lends_more():
    host = Script(
        disk=2 * GIB, spec=JobSpec(("true",), checkpoint="exit"), needs=Resources(GIB // 2, GIB * 3 // 2)
    )
    host.core._shared_memory = 100 * GIB
    host.run()
    for checkpoint, changed, free in ((FIRST, GIB, GIB // 2), (SECOND, GIB // 8, GIB * 5 // 4)):
        assert host.step(events.SafePoint) == "Capture"
        proposal = Proposal(checkpoint, Output(), (), GIB, 1, 0.0, 0.0, changed=changed)
        host.step(events.Captured, proposal, events.Copy(checkpoint, 0, 0, in_memory=True))
        host.news(saved=saved(checkpoint))
        host.wait(SETTLED_SECONDS)
        assert (host.vitals.room.free.disk, host.core.spare_disk) == (free, (2 * GIB - free, free))
    host.receive(FIRST, job="8")
    assert host.step(events.DiskUsed, GIB * 7 // 8) == ""
    assert "Remove" in host.step(events.DiskUsed, GIB * 5 // 4)
    assert host.instance.ending.outcome.cause is Cause.LOST


def test_a_vm_that_outgrows_room_for_just_its_memory_and_disk_is_started_again():
    needs = Resources(GIB // 4, GIB // 2)
    spec = JobSpec(("true",), runtime=VM, memory=needs.memory, disk=needs.disk)
    order = SimpleNamespace(spec=spec, record=SimpleNamespace(needs=needs))
    place = SimpleNamespace(order=order, memory_room=needs.memory + needs.disk)
    assert unless_outgrown(place, Outcome(Cause.MEMORY_LIMIT)).cause is Cause.LOST
    assert (
        memory_room(needs, spec, GIB // 2, Offer(1, Resources(8 * GIB, 50 * GIB, 1), "x86_64"), 8 * GIB) > GIB
    )


@pytest.mark.parametrize(("runtime", "is_in_memory"), [("process", False), (VM, True)])
def test_memory_that_refuses_direct_io_keeps_only_a_vms_files(runtime, is_in_memory):
    spec = JobSpec(("true",), runtime=runtime, memory=GIB // 4)
    host = Script(spec=spec, needs=Resources(GIB // 4, GIB // 4))
    host.core._shared_memory, host.core._memory_is_like_a_disk = 100 * GIB, False
    host.prepare()
    assert bool(host.work[0].memory_room) == is_in_memory
    host.step(events.Prepared)
    host.grant()
    assert host.step(events.RewritesMuch, GIB // 2) == ""
