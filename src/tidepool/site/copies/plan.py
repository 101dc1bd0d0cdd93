"""The copies that a job should have now. A new kind of copy is a new entry here.

These functions change nothing and draw nothing at random. Hosts were chosen before, and `gap.py` acts after.
They do read the time through `Clock.reached`, so the job is looked at again when its plan would change.
"""

from collections.abc import Iterator
from enum import Enum, auto
from math import inf
from typing import NamedTuple

from tidepool.model.host_messages import SMALL_DRAFTS_BYTES
from tidepool.model.job import Checkpoint, JobState
from tidepool.policy.bandwidth import Priority
from tidepool.site.copies.facts import counted, has_base, must_go, span_two_labs
from tidepool.site.copies.save import HOLDERS, Capture, SavePhase
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.placement.disk import disk_shared_with_copy, lacks_disk_to_capture
from tidepool.site.placement.draft_peers import has_memory_for_drafts
from tidepool.site.placement.scoring import leave_at, writes_are_dear
from tidepool.site.services.pacing import LATEST_SAVE
from tidepool.site.state import CampusState


class Role(Enum):
    HOLDER = auto()  # one of the two that make a checkpoint saved
    DRAFT = auto()
    ORIGIN = auto()  # a draft, on the host that is to go on from it
    NEXT_RUNNER = auto()  # a move's last capture
    SPARE = auto()
    REPLICA = auto()
    SURPLUS = auto()


class Medium(Enum):
    DISK = auto()
    MEMORY = auto()
    NONE = auto()  # the host is to be rid of it


class Wanted(NamedTuple):
    role: Role
    checkpoint: Checkpoint
    host: Host
    medium: Medium
    priority: Priority
    most_rate: float = inf


def wanted_copies(
    state: CampusState, job: Job, runner: Host | None, refreshed: Host | None = None
) -> list[Wanted]:
    """In the order in which they should set out, and with those that are there already.

    `runner` runs the job or is about to. `refreshed` is its replica, if the uplink can keep that up to date.
    A capture that is being saved also repairs the checkpoint before it, so it takes that one's place.
    """
    save, saved = job.save, job.record.checkpoint
    plan: list[Wanted] = []
    if save.capture and save.draft_peer and not state.health.avoids(job, save.draft_peer):
        plan.append(_draft(state, job, save.capture, save.draft_peer))
    if save.capture and runner and save.phase is SavePhase.REPLICATING and not save.is_at_gate:
        plan += _holders_of_capture(state, job, save.capture, runner)
        target = job.run.move_target if job.run.move_after is not None else None
        if target and target not in save.holders and job.is_followed_by(target, saved):
            # The job repeats what it does until this has arrived, so it does not wait for the commit.
            plan.append(
                Wanted(
                    Role.NEXT_RUNNER, save.capture.proposal.checkpoint, target, Medium.DISK, Priority.REPAIR
                )
            )
    if saved and not save.to_be_saved:
        if (found := state.holders(job, saved)) and not state.detector.is_in_grace():
            need = _need_of_repair(state, job, counted(job, found, runner))
            plan += [Wanted(Role.HOLDER, saved, host, Medium.DISK, need) for host in save.holders]
            surplus = _surplus(state, job, found, runner)
            plan += [Wanted(Role.SURPLUS, saved, host, Medium.NONE, Priority.SPARE) for host in surplus]
        if save.spare:
            plan.append(Wanted(Role.SPARE, saved, save.spare, Medium.DISK, Priority.SAVE))
        if refreshed:
            plan.append(replica(saved, refreshed))
    return plan


def replica(saved: Checkpoint, host: Host, most_rate: float = inf) -> Wanted:
    """A replica goes ahead of saves. It takes little of a lab's link, and behind them it would be late."""
    return Wanted(Role.REPLICA, saved, host, Medium.DISK, Priority.FIRST_SAVE, most_rate)


def _draft(state: CampusState, job: Job, capture: Capture, peer: Host) -> Wanted:
    saved, are_dear = job.record.checkpoint, writes_are_dear(state)
    # A large first copy may go to the peer's disk, so that later drafts need memory only for their changes.
    is_first = saved is not None and job.size > SMALL_DRAFTS_BYTES and not job.is_followed_by(peer, saved)
    medium = Medium.MEMORY if peer.local and (are_dear or not is_first) else Medium.DISK
    if state.is_alone and not has_memory_for_drafts(state, job, peer):
        medium = Medium.DISK
    # A large draft would otherwise wait behind every small one, however old its job's work.
    is_overdue = state.clock.reached(job.unprotected_since + 2 * job.pace.draft_interval)
    priority = Priority.FIRST_SAVE if is_overdue and saved and are_dear else Priority.SAVE
    if (runner := state.runner_of(job)) and job.is_halted_on(runner):
        priority = Priority.RESTORE  # its last capture waits behind this one
    return Wanted(Role.DRAFT, capture.proposal.checkpoint, peer, medium, priority)


def _holders_of_capture(state: CampusState, job: Job, capture: Capture, runner: Host) -> Iterator[Wanted]:
    """A holder that has the base goes first, and passes the capture to one that has not."""
    holders, urgency = job.save.holders, _need_of_save(state, job, runner)
    for host in sorted(holders, key=lambda h: (not has_base(job, capture, h), h is not job.pace.drafts_to)):
        need = min(urgency, Priority.FIRST_SAVE) if _awaits_whole(state, job, capture, host) else urgency
        if len(holders) < HOLDERS and need is Priority.FIRST_SAVE:
            need = Priority.SAVE  # or each futile capture would overtake saves that can be made
        yield Wanted(Role.HOLDER, capture.proposal.checkpoint, host, Medium.DISK, need)


def _need_of_save(state: CampusState, job: Job, runner: Host) -> Priority:
    if job.save.is_rescue or job.is_halted_on(runner):
        return Priority.RESTORE
    if job.record.saved is None or job.trial:
        return Priority.FIRST_SAVE
    holders = [host for host in state.holders(job, job.record.saved.checkpoint) if host is not runner]
    clock, oldest = state.clock, state.tuning.oldest_save_seconds
    if not span_two_labs(holders) or clock.reached(job.save.safe_at + LATEST_SAVE * oldest):
        return Priority.REPAIR
    is_overdue = clock.reached(job.save.safe_at + oldest)
    return Priority.FIRST_SAVE if is_overdue or job.run.move_after is not None else Priority.SAVE


def _awaits_whole(state: CampusState, job: Job, capture: Capture, holder: Host) -> bool:
    """Behind other jobs' deltas, a whole copy gets little but its floor: for a new holder, or an old one."""
    since, is_whole = job.save.wanted_since, job.spec.snapshots and capture.proposal.base is None
    if since is None or (job.is_followed_by(holder, job.record.checkpoint) and not is_whole):
        return False
    return state.clock.reached(since + state.tuning.recheck_seconds)


def _need_of_repair(state: CampusState, job: Job, holders: list[Host]) -> Priority:
    """The lowest priority may never get a turn, so it will not do for a copy that must leave its host."""
    if not span_two_labs(holders) or state.lacks_exporter(job):
        return Priority.REPAIR
    staying = [h for h in holders if not must_go(job, h) and state.clock.now < leave_at(job, h, state)]
    return Priority.SPARE if span_two_labs(staying) else Priority.SAVE


def _surplus(state: CampusState, job: Job, found: list[Host], runner: Host | None) -> list[Host]:
    """A copy that is in the way goes once the ledger names two other labs that are heard to have it."""
    record = job.record
    named = [host for host in found if host.name in record.holders and host is not runner]
    if (
        job.changing or state.is_alone or not span_two_labs(named)
    ):  # a change in flight may name other holders
        return []
    unnamed = [host for host in found if host.name not in record.holders]
    wanted = (*job.save.holders, runner)
    surplus = [h for h in unnamed if h.is_in_the_way(job.id) and h not in wanted]
    if runner and runner in unnamed and runner is state.runner_of(job) and record.state is JobState.RUNNING:
        is_cramped = disk_shared_with_copy(job, runner, found) or lacks_disk_to_capture(job, runner)
        surplus += [runner] if is_cramped else []
    return surplus
