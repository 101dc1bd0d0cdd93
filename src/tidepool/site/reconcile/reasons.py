"""What a job's owner is told: a code from model/reasons.py, and the words."""

from collections.abc import Iterable
from math import inf
from typing import TypeAlias

from tidepool.model.campuses import allows
from tidepool.model.fleet import HostState, Offer, describe_platform
from tidepool.model.host_messages import InstanceReport
from tidepool.model.job import Checkpoint
from tidepool.model.reasons import Reason
from tidepool.model.units import counted, format_size
from tidepool.policy.links import Link
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.placement.disk import (
    disk_that_no_host_lends,
    disk_to_restore,
    is_cramped_by_copy,
    is_short_of_disk,
)
from tidepool.site.state import CampusState

Why: TypeAlias = tuple[str, str]

LATE = 1.2  # times `checkpoint_every`
CUT_OFF = (Reason.CAMPUS_CUT_OFF, "Its whole campus is out of touch, and keeps its jobs for now.")
_COMMAND_ENDED = "Its command has ended, and it is waiting for"
_UNDRAINED = "a suitable host that is not drained"
_AT_RISK = "Its latest work is not saved and is at risk"


def why_unsaved(
    job: Job, runner: Host, at_work: InstanceReport | None, awaited: Link | None, state: CampusState
) -> Why:
    """For a running job. Nothing, if its saves go as asked."""
    trouble = at_work.trouble if at_work else ""
    if runner.cut_off_since < inf and not state.detector.is_in_grace():
        trouble = "It cannot reach any broker."
    elif trouble and at_work and at_work.is_declined:
        return (
            Reason.SNAPSHOT_DECLINED,
            f"Its latest work is at risk, as its snapshot was declined. {trouble}",
        )
    if trouble:
        return (
            Reason.CAPTURE_FAILED,
            f"Its latest work is at risk, as {runner.name} cannot save it. {trouble[:200]}",
        )
    since = job.save.wanted_since  # a replica or a draft that fails holds up no save
    is_late = since is not None and state.clock.now > since + state.tuning.retry_seconds
    if is_late and len(unreachable := state.health.unreachable(job)) > 1:  # one may have only just gone
        return _firewalled(unreachable)
    if job.save.wanted_since and job.record.reason_code == Reason.SAVE_WAITS_FOR_LINK:
        return job.record.reason_code, job.record.reason  # each new wording would be a message
    if awaited:
        which = "next" if job.record.saved else "first"
        return Reason.SAVE_WAITS_FOR_LINK, f"Its {which} save waits its turn: {_limit_of(awaited, state)}."
    asked, pace = job.spec.checkpoint_every, job.pace
    if pace.slowed_by and asked and pace.interval > LATE * asked:
        return Reason.SAVES_SLOWED, f"Saves are later than asked, because {_limit_of(pace.slowed_by, state)}."
    return Reason.NONE, ""


def with_awaited(why: Why, instance: InstanceReport) -> Why:
    """Puts first what a job waits for, if its command has ended."""
    code, words = why
    if not instance.awaited or words.startswith(_COMMAND_ENDED):
        return why
    waiting = (
        f"{_COMMAND_ENDED} {instance.awaited[:200]}. If it need not, have the script `kill` that, "
        'or set leftovers = "kill".'
    )
    return code or Reason.WAITING_FOR_PROCESSES, f"{waiting} {words}".rstrip()


def why_no_holders(job: Job, state: CampusState) -> Why:
    capture = job.save.capture
    if capture and (disk := disk_that_no_host_lends(job, capture.proposal, state)):
        lack = f"no host lends the {format_size(disk)} of disk that a restore would need"
        return Reason.TOO_LARGE_TO_RESTORE, f"{_AT_RISK}: {lack}."
    if unreachable := state.health.unreachable(job):
        return _firewalled(unreachable)
    why = f"{_AT_RISK}: no two hosts{_on(job)} in different labs, other than its own host, can hold a copy."
    if is_short_of_disk(job, state):
        why += " Some have too little of their lent disk left."
    return Reason.NO_SECOND_LAB, why


def why_no_slot(job: Job, state: CampusState) -> Why:
    health, fleet = state.health, state.fleet
    last = health.last_failure(job)
    if last and (job.record.faults or health.retry_at(job) < inf):
        tried, why = (
            counted(len(health.failed_on(job)), "host"),
            last.outcome.detail[:200] or last.outcome.cause,
        )
        why = f"It could not run on {tried} ({last.host.name}: {why}). Waiting to try again."
        return Reason.FAILED_ON_HOSTS, why + _copies_in_the_way(job, state)
    if not job.is_restore:
        return Reason.NO_FREE_SLOT, "waiting for a free slot"
    lack = ""
    holders = state.holders(job, job.record.saved.checkpoint) if job.record.saved else []
    for host in fleet.hosts.values():
        if host.in_touch and host.offer and job.could_run_on(host):
            if holders and (disk := disk_to_restore(job, host, holders)) > host.offer.total.disk:
                lack = f"a host that lends {format_size(disk)} of disk, for its files and their copy"
                continue
            if is_cramped_by_copy(job, host, holders, state):
                lack = "a host with the disk for its files and their copy, or a third lab to hold that copy"
                continue
            if not host.drained:
                why = f"Waiting for a free slot{_bound_to(job, state)}."
                why += f" On {fleet.campus} it goes before any new job."
                if any(allows(job.spec.campuses, each) for each in fleet.other_campuses):
                    why += " It moves to another campus only if its copy would get there sooner."
                return Reason.RESTORE_WAITS_FOR_SLOT, why + _copies_in_the_way(job, state)
            lack = _UNDRAINED
    lack += _bound_to(job, state) if lack == _UNDRAINED else ""
    return Reason.RESTORE_WAITS_FOR_HOST, f"Waiting for {lack or _suitable_host(job, state)}."


def making_room(state: CampusState) -> Why:
    return (
        Reason.NO_ROOM_ON_HOSTS,
        f"waiting for room on a suitable host, which {state.fleet.campus} is gathering",
    )


def being_restored(job: Job, host: Host) -> Why:
    first = "the checkpoint that it resumes" if job.spec.resume else "its inputs"
    origin = f"checkpoint {job.origin.number}" if job.origin else first
    origin += ", a draft" * bool(job.run.from_draft)
    return Reason.BEING_RESTORED, f"Being restored on {host.name} from {origin}."


def stopped_on(job: Job, runner: Host) -> Why:
    if job.is_halted_on(runner):
        why = f"It has been stopped on {runner.name}, since {runner.reason}, and moves once it is saved."
        return Reason.SAVING_AFTER_RECLAIM, why
    return Reason.RESCUING, f"It has been stopped on {runner.name}, and its last work is being saved."


def rescuing(job: Job, lost: Host) -> Why:
    if job.is_halted_on(lost) or (job.record.pending_hold and lost.in_touch):
        return stopped_on(job, lost)
    return Reason.RESCUING, f"Its work since the last save is being rescued from {lost.lab.name}."


def resuming(runner: Host) -> Why:
    return Reason.RESUMING, f"Its processes are being restored on {runner.name}."


def lost_on(runner: Host) -> Why:
    return Reason.BEING_RESTORED, f"It was lost on {runner.name}. Looking for a copy and a host."


def on_trial(silent: Host | None, host: Host, is_from_saved: bool) -> Why:
    running = f"Running on trial on {host.name}{'' if is_from_saved else ', from its latest draft'}"
    if silent:
        return Reason.ON_TRIAL, f"{silent.name} is silent. {running}; the one further ahead keeps it."
    return Reason.ON_TRIAL, f"{running}. Its work counts once two other labs have a copy."


def stranded(checkpoint: Checkpoint, awaited: Iterable[Host]) -> Why:
    names = ", ".join(sorted(host.name for host in awaited))
    why = f"No copy of checkpoint {checkpoint.number} is in reach. Waiting for any of: {names}."
    return Reason.NO_COPY_IN_REACH, why


def all_gone(checkpoint: Checkpoint) -> str:
    return (
        f"Every copy of checkpoint {checkpoint.number} is gone (corrupt, wiped or revoked), so it "
        "cannot resume. Submit it again to start afresh."
    )


def fate_of(runner: Host, job: Job) -> str:
    if (holding := runner.holdings.get(job.id)) and holding.parked and not runner.is_revoked:
        return "its host stopped it in good order"
    fates = {HostState.SILENT: "went silent", HostState.REVOKED: "was revoked"}
    return f"its host {fates.get(runner.state, 'was lost')}"


def _suitable_host(job: Job, state: CampusState) -> str:
    """For a job that no host in touch could run."""
    lacks = {
        offer.lacks(job.platform) or offer.lacks_limits(job.record) for offer in _offers_in_touch(job, state)
    }
    others = (
        "" if "" in lacks or not lacks else f", and the hosts in touch lack {' or '.join(sorted(lacks)[:3])}"
    )
    return f"a suitable host{_on(job)}{_bound_to(job, state)}{others}"


def _offers_in_touch(job: Job, state: CampusState) -> set[Offer]:
    offers = state.fleet.offers
    return {offer for campus in offers if allows(job.spec.campuses, campus) for offer in offers[campus]}


def _on(job: Job) -> str:
    return f" on {' or '.join(job.spec.campuses)}" if job.spec.campuses else ""


def _bound_to(job: Job, state: CampusState) -> str:
    """Those of the job's needs that rule out some host in touch."""
    offers, needs = _offers_in_touch(job, state), job.record.needs
    wanted = [f"the label {label}" for label in job.spec.labels if any(label not in o.labels for o in offers)]
    if any(needs.memory > offer.total.memory for offer in offers):
        wanted.append(f"{format_size(needs.memory)} of memory")
    if any(needs.disk > offer.total.disk for offer in offers):
        wanted.append(f"{format_size(needs.disk)} of disk")
    if any(needs.cores > offer.total.cores for offer in offers):
        wanted.append(counted(needs.cores, "core"))
    clauses = [f"it needs {' and '.join(wanted)}"] if wanted else []
    if job.platform and any(offer.lacks(job.platform) for offer in offers):
        clauses.append(f"its snapshot needs {describe_platform(job.platform)}")
    return f": {', and '.join(clauses)}" if clauses else ""


def _copies_in_the_way(job: Job, state: CampusState) -> str:
    cleared = (host for lab in state.fleet.home_labs for host in lab.free if host.cleared_for)
    names = (
        host.name
        for host in cleared
        if job.could_run_on(host) and host.unbooked.free.disk < job.room_on(host).disk
    )
    if name := min(names, default=None):
        return f" {name} has a free slot, but copies take its disk until another lab can hold them."
    return ""


def _firewalled(unreachable: dict[Host, Host]) -> Why:
    tries = "; ".join(
        f"{peer.name} in {peer.lab.name} cannot connect to {host.name} in {host.lab.name} "
        f"at {host.address or host.own_address}"
        for host, peer in list(unreachable.items())[:2]
    )
    remedy = "Nor does a relay join them. See that no firewall hides a controller."
    return Reason.PEERS_UNREACHABLE, f"{_AT_RISK}: {tries}. {remedy}"


def _limit_of(link: Link, state: CampusState) -> str:
    host = state.fleet.hosts.get(link.name)
    if host and link is host.wear:
        return f"the owner of {link.name} limits what is written to it"
    return f"the link of {link.name} is at its budget"
