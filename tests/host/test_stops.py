"""Every orderly stop ends in a last capture, in whatever order its causes come (rule 19)."""

from itertools import combinations, pairwise, permutations, product

import pytest
from msgspec.structs import replace

from tests.host.test_host_core import ELSEWHERE, FIRST, SECOND, SUCCESS, Script, saved, transfer
from tidepool.host.core import effects, events
from tidepool.host.core.events import Going
from tidepool.host.core.sharing import MAKES_WAY
from tidepool.host.core.stops import LEAST_SENDING_SECONDS, Stop, Why
from tidepool.model.host_messages import News, Parked, Phase, Stay
from tidepool.model.job import (
    Cause,
    Checkpoint,
    Ending,
    Head,
    JobState,
    Outcome,
    Output,
    Proposal,
    SegmentReceipt,
    Stamp,
    Stream,
    Trial,
)
from tidepool.model.job_paths import LONGEST_STRAGGLER_SECONDS
from tidepool.model.spec import GIB, VM, JobSpec, Resources

MIB = 1 << 20
NEEDS = Resources(512 * MIB, GIB)
KINDS = {"snapshot": {}, "exit": {"checkpoint": "exit"}, "vm": {"runtime": VM}}
PAST_MEMORY, PAST_DISK = Outcome(Cause.MEMORY_LIMIT, used=600 * MIB), Outcome(Cause.DISK_LIMIT, used=2 * GIB)
CAUSES = {
    "memory": events.PassedLimit("7", "run-1", PAST_MEMORY),
    "disk": events.PassedLimit("7", "run-1", PAST_DISK),
    "making way": None,
    "reclaim": events.Lending(False),
    "reboot": events.Leaving(Going.REBOOT),
    "shutdown": events.Leaving(Going.STOP),
}
PAIRS = [each for each in combinations(CAUSES, 2) if each != ("reboot", "shutdown")]
STEP_SECONDS = 0.3


def running(kind="snapshot", role="runner", seconds=100, **options):
    spec = JobSpec(("true",), memory=NEEDS.memory, disk=NEEDS.disk, **KINDS[kind])
    host = Script(spec=spec, needs=NEEDS, sees_signals=True, **options).run()
    if role == "trial":
        placement = host.record.runner
        host.news(runner=ELSEWHERE, trial=placement, trials=(Trial(placement, None),))
    host.wait(seconds)
    return host


class Worker:
    """Takes a moment for each step. No controller answers."""

    def __init__(self, host):
        self.host, self.coming, self.captures, self.is_removed = host, [], [], False

    def tell(self, event):
        host = self.host
        if event is None:
            host.core._capacity.instances["7"].stop_once_saved(MAKES_WAY, host.now, is_past_most=False)
        host.tell(event or events.Wake())
        for each in host.work:
            self.is_removed |= isinstance(each, effects.Remove)
            self.coming += [(host.now + STEP_SECONDS, answer) for answer in self._answers(each)]

    def run(self, seconds):
        until = self.host.now + seconds
        while self.host.now < until:
            self.host.now += 0.1
            due = [event for at, event in self.coming if at <= self.host.now]
            self.coming = [(at, event) for at, event in self.coming if at > self.host.now]
            for event in (*due, events.Wake()):
                self.tell(event)

    def _answers(self, effect):
        if isinstance(effect, effects.SetDue | effects.Halt):
            yield events.SafePoint("7", "run-1")
        elif isinstance(effect, effects.PersistCopy):
            yield events.Persisted("7", effect.checkpoint, events.Copy(effect.checkpoint, 1, 1))
        elif isinstance(effect, effects.Capture):
            self.captures.append(effect)
            checkpoint = Checkpoint(1, effect.number, "root")
            copy = events.Copy(checkpoint, 1, 1, in_memory=not effect.parks)
            if effect.parks:
                yield events.Parked("7", Parked(checkpoint, 0.0), copy)
            proposal = Proposal(checkpoint, Output(), (), 1, 1, 0.0, effect.ran_seconds, effect.end)
            yield events.Captured("7", "run-1", proposal, copy)


def stopped(kind, role, causes, gap, is_saving):
    worker = Worker(running(kind, role))
    if is_saving:
        worker.tell(events.SafePoint("7", "run-1"))
    for cause in causes:
        worker.tell(CAUSES[cause])
        worker.run(gap)
    worker.run(10)
    return worker


@pytest.mark.parametrize("role", ["runner", "trial"])
@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("pair", PAIRS, ids=" and ".join)
def test_any_two_causes_end_in_a_last_capture_in_either_order_and_at_any_moment(pair, kind, role):
    for causes, gap, is_saving in product(permutations(pair), (0, 0.1, 0.4, 0.7, 1.2, 1.5, 3), (False, True)):
        worker, case = stopped(kind, role, causes, gap, is_saving), (causes, gap, is_saving)
        host = worker.host
        if kind == "exit" and "reclaim" in pair:  # which cannot wait for its exit
            assert not (worker.captures and worker.is_removed), case
        elif is_saving and causes[0] == "reclaim" and gap >= STEP_SECONDS and not host.vitals.is_leaving:
            assert host.instance.stays_stopped and not worker.is_removed, case  # behind the save in flight
            continue
        else:
            assert not worker.is_removed and worker.captures[-1].ran_seconds == host.instance.ran_seconds, (
                case
            )
        if host.vitals.is_leaving and worker.captures:
            assert host.holdings["7"].parked.checkpoint.number == worker.captures[-1].number, case
            assert host.core.may_leave(host.now + 20, is_heard=False), case


@pytest.mark.parametrize("kind", ["snapshot", "vm"])
@pytest.mark.parametrize("pair", PAIRS, ids=" and ".join)
def test_the_order_of_two_causes_changes_nothing(pair, kind):
    def result(causes):
        worker = stopped(kind, "runner", causes, 0, is_saving=False)
        worker.host.news(saved=saved(worker.host.instance.proposal.checkpoint))
        return [each.parks for each in worker.captures], worker.host.instance.ending.outcome

    assert result(pair) == result(pair[::-1])


def test_stops_merge_alike_in_any_order_and_grouping():
    stops = [
        Stop(Why.RECLAIM, Outcome(Cause.LOST, detail="reclaimed"), 60.0, 1200.0, halts=True),
        Stop(Why.LEAVING, Outcome(Cause.LOST, detail="leaving"), is_leaving=True),
        Stop(Why.ROOM, MAKES_WAY, 10.0),
        Stop(Why.PAST_MOST, PAST_MEMORY, 30.0),
        Stop(Why.PAST_MOST, PAST_DISK, 20.0),
    ]
    for a, b, c in product(stops, repeat=3):
        assert (a | b, (a | b) | c, a | a) == (b | a, a | (b | c), a)


@pytest.mark.parametrize("going", Going)
@pytest.mark.parametrize("role", ["runner", "trial"])
@pytest.mark.parametrize("kind", KINDS)
def test_a_job_that_has_just_started_and_never_saved_is_parked(kind, role, going):
    worker = Worker(running(kind, role, seconds=1))
    worker.tell(events.Leaving(going))
    worker.run(3)
    assert [each.parks for each in worker.captures] == [True]


@pytest.mark.parametrize("role", ["runner", "trial"])
@pytest.mark.parametrize("limit", ["memory", "disk"])
@pytest.mark.parametrize("kind", ["snapshot", "exit"])
def test_a_success_past_a_limit_is_saved_before_the_job_is_held(kind, limit, role):
    host = running(kind, role)
    host.tell(CAUSES[limit])
    assert host.step(events.Stopped, SUCCESS) == "Capture" and host.work[0].end == SUCCESS
    host.captured(FIRST, SUCCESS)
    assert (host.wait(100), host.instance.ending) == ("", None)
    runner = host.record.trial or host.record.runner
    assert "Remove" in host.news(saved=saved(FIRST, SUCCESS), runner=runner, trial=None, trials=())
    assert host.instance.ending.outcome == CAUSES[limit].outcome


def test_a_limit_waits_out_a_slow_capture_that_was_under_way():
    host = running()
    host.step(events.SafePoint)
    assert host.tell(CAUSES["memory"]) + host.wait(50) == "Hurry"
    assert host.captured(FIRST) == "SetDue"


@pytest.mark.parametrize("seconds", [30, 10 * LEAST_SENDING_SECONDS])
def test_a_draft_does_not_do_for_a_limit_however_long_the_brokers_are_away(seconds):
    worker = stopped("snapshot", "runner", ["memory"], 0, is_saving=False)
    host, last = worker.host, worker.host.instance.proposal.checkpoint
    host.tell(News("7", host.change(draft=last, drafted_at=0.0), Stamp(1, "term", "seal"), is_alone=True))
    assert (host.wait(seconds), host.news(), host.wait(100), host.instance.ending) == ("", "", "", None)
    assert "Remove" in host.news(saved=saved(last), draft=None, drafted_at=None)


def test_a_trial_at_its_time_limit_waits_to_be_adopted():
    host = running("exit", "trial", time_limit=200.0)
    assert "Remove" not in host.wait(200)
    assert (host.instance.phase, host.grant()) == (Phase.FINISHING, "UploadEnd")


def stays(host, is_heard):
    return next(n for n in range(2000) if host.core.may_leave(host.now + n, is_heard=is_heard))


@pytest.mark.parametrize("is_heard", [False, True])
def test_an_erased_host_works_on_and_stays_however_late_its_controller_is(is_heard):
    worker = Worker(host := running().save(FIRST))
    worker.tell(events.Welcomed(can_save=True, is_erased=True))
    worker.tell(CAUSES["reboot"])
    worker.run(100)
    assert not (worker.captures or host.core.may_leave(host.now, is_heard=is_heard))
    worker.tell(Stay("7", 10.0, is_erased=True))
    worker.run(1)
    assert [(each.parks, each.base) for each in worker.captures] == [(False, None)]
    assert stays(host, is_heard) > 1000
    host.news(saved=saved(host.instance.proposal.checkpoint))
    assert stays(host, is_heard) == 0


@pytest.mark.parametrize("is_heard", [False, True])
def test_a_host_that_could_not_park_a_job_stays_until_a_peer_has_it(is_heard):
    host = running()
    host.tell(CAUSES["reboot"])
    assert host.wait(1) + " " + host.step(events.SafePoint) == "SetDue Capture"
    host.tell(events.Unparked("7", FIRST))
    proposal = Proposal(FIRST, Output(), (), 1, 1, 0.0, 0.0, stored=1000 * GIB)
    host.step(events.Captured, proposal, events.Copy(FIRST, 0, 0, in_memory=True))
    assert stays(host, is_heard) > 500
    host.news(draft=FIRST, drafted_at=0.0)
    assert stays(host, is_heard) == 0


@pytest.mark.parametrize("copies", [0, GIB])
def test_the_room_that_is_kept_for_a_job_is_there_for_parking_it(copies):
    host = Script(disk=8 * GIB + copies, sees_signals=True).run()
    if copies:
        host.receive(FIRST, job="8", size=copies)
    assert host.core.store_bytes == copies
    host.tell(CAUSES["reboot"])
    assert host.wait(1) + " " + host.step(events.SafePoint) == "SetDue Capture"
    assert host.step(events.DiskUsed, GIB) == ""
    assert host.core.store_bytes == copies + 7 * GIB


def test_a_shutdown_waits_while_a_parked_job_is_sent():
    host = Script([FIRST], runner=ELSEWHERE, epoch=1, last_epoch=1)
    host.tell(events.Parked("7", Parked(FIRST, 100.0)))
    host.news(state=JobState.RESTORING, draft=FIRST, drafted_at=0.0)
    host.tell(CAUSES["shutdown"])
    assert stays(host, is_heard=True) == 20
    host.tell(transfer(FIRST, source="me", target="other"))
    assert stays(host, is_heard=True) == 600
    host.news(saved=saved(FIRST), draft=None, runner=None)
    assert stays(host, is_heard=True) == 0


def test_a_host_that_will_be_back_writes_the_drafts_in_its_memory_to_its_disk():
    host = Script()
    host.tell(replace(transfer(SECOND, size=1), in_memory=True))
    host.tell(events.TransferEnded("7", "t", copy=events.Copy(SECOND, 1, 0, in_memory=True)))
    assert (host.tell(CAUSES["reboot"]), stays(host, is_heard=False)) == ("PersistCopy", 600)
    host.tell(events.Persisted("7", SECOND, events.Copy(SECOND, 1, 0)))
    assert stays(host, is_heard=True) == 0


def test_a_trial_on_a_host_that_has_written_enough_is_saved_before_it_goes():
    host = running(role="trial", daily_writes=100 * GIB)
    assert host.tell(events.Written(95 * GIB)) == "SetDue"
    assert host.step(events.SafePoint) + host.captured(FIRST) == "Capture"
    assert "Remove" in host.news(saved=saved(FIRST), runner=host.record.trial, trial=None, trials=())


def test_a_shutdown_waits_for_a_parked_jobs_output_only_while_a_broker_answers():
    host = running()
    host.tell(CAUSES["shutdown"])
    assert host.wait(1) + " " + host.step(events.SafePoint) == "SetDue Capture"
    host.tell(events.Parked("7", Parked(FIRST, 101.0), events.Copy(FIRST, 1, 1)))
    assert stays(host, is_heard=True) == 599
    host.tell(events.CutOff(is_so=True))
    assert stays(host, is_heard=True) == 20


def test_receipts_from_an_earlier_outage_do_not_pass_for_a_later_captures():
    host, heads = running(), [Head(), Head(1, "a"), Head(2, "b")]
    earlier, later = (SegmentReceipt(Stream.STDOUT, *each, "seal") for each in pairwise(heads))
    host.step(events.OutputVouched, (earlier,))
    host.step(events.SafePoint)
    proposal = Proposal(FIRST, Output(heads[2]), (earlier,), 1, 1, 0.0, 0.0, carries_output=True)
    host.step(events.Captured, proposal, events.Copy(FIRST, 0, 0, in_memory=True))
    assert host.core.owes_receipts("7")
    host.step(events.OutputVouched, (earlier, later))
    assert not host.core.owes_receipts("7")


def ended_with_an_unsaved_capture(cause, is_uploaded, *, base=None, in_memory=True):
    host = running(seconds=195, time_limit=200.0)
    assert host.step(events.SafePoint) == "Capture"
    proposal = Proposal(FIRST, Output(), (), 1, 1, 0.0, 195.0, base=base)
    host.step(events.Captured, proposal, events.Copy(FIRST, 1, 1, in_memory=in_memory))
    if cause is Cause.EXITED:
        host.step(events.Stopped, Outcome(cause, 1))
    host.wait(6)
    if is_uploaded:
        host.step(events.EndUploaded, Ending(Outcome(cause, 1 if cause is Cause.EXITED else None), Output()))
    return host


@pytest.mark.parametrize("in_memory", [True, False])
@pytest.mark.parametrize("is_uploaded", [True, False])
@pytest.mark.parametrize("cause", [Cause.TIME_LIMIT, Cause.EXITED])
def test_a_capture_that_has_outlasted_a_failed_job_is_parked(cause, is_uploaded, in_memory):
    host = ended_with_an_unsaved_capture(cause, is_uploaded, in_memory=in_memory)
    host.tell(CAUSES["reboot"])
    [order] = [each for each in host.work if isinstance(each, effects.PersistCopy)]
    assert (order.parked.proposal.checkpoint, stays(host, is_heard=False)) == (FIRST, 600)
    host.tell(events.Persisted("7", FIRST, events.Copy(FIRST, 1, 1)))
    assert (host.holdings["7"].parked.checkpoint, stays(host, is_heard=False)) == (FIRST, 0)


@pytest.mark.parametrize("is_uploaded", [True, False])
@pytest.mark.parametrize("cause", [Cause.TIME_LIMIT, Cause.EXITED])
def test_and_its_host_stays_for_one_that_is_only_a_delta(cause, is_uploaded):
    host = ended_with_an_unsaved_capture(cause, is_uploaded, base=Checkpoint(0, 0, "base"))
    host.tell(CAUSES["reboot"])
    assert stays(host, is_heard=False) == 600
    host.news(draft=FIRST, drafted_at=0.0)
    assert stays(host, is_heard=False) == 0


def test_a_capture_that_cannot_be_taken_again_is_not_put_off_for_a_reboot():
    host = running(seconds=195, time_limit=200.0)
    assert host.step(events.SafePoint) == "Capture" and "Kill" in host.wait(6)
    assert (host.tell(CAUSES["reboot"]), stays(host, is_heard=False)) == ("", 600)
    proposal = Proposal(FIRST, Output(), (), 1, 1, 0.0, 195.0)
    assert host.step(events.Captured, proposal, events.Copy(FIRST, 0, 0, in_memory=True)) == "PersistCopy"


@pytest.mark.parametrize("is_signalled", [False, True])
def test_a_capture_is_doubted_for_as_long_as_process_1_may_hold_back_an_exit(is_signalled):
    host = Script(sees_signals=False).run()
    host.wait(1000)
    assert "Capture" in host.step(events.SafePoint)
    host.tell(CAUSES["reboot"])
    host.captured(FIRST)
    host.wait(0.9 + LONGEST_STRAGGLER_SECONDS)  # its handler's time, and then process 1's
    assert host.instance.proposal is None
    if is_signalled:
        host.step(events.Stopped, SUCCESS)
    host.wait(0.2)
    assert (host.instance.proposal is None) == is_signalled
