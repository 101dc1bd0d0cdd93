"""P1: what `status` calls saved is on two disks in different labs, and is never taken back."""

import math
from collections.abc import Iterator

from drills.history.disruption import STALL_SECONDS
from drills.history.evidence import Evidence, grouped, heads_of, regressions
from drills.history.testimony import Copy, Survey
from drills.real.researcher import OVER
from drills.record import Status

_CLOCKS_DIFFER_SECONDS = 0.5


def two_labs_hold_each_save(run: Evidence) -> Iterator[str]:
    """A later epoch may run on a holder, and a wiped or damaged holder may be struck off. A former runner
    may become a holder, once the checkpoint has been shown as saved without it. Nothing else is an excuse."""
    for job, statuses in run.statuses.items():
        instances = {each["epoch"]: each for each in run.instances.get(job, ())}
        soundly_saved = set()
        for status in filter(_has_a_save, statuses):
            view, holders = status.view, _holders(status)
            may_count_runner = view["host"] is None and view["saved_checkpoint"] in soundly_saved
            instance = instances.get(view["epoch"])
            if instance and view["saved_checkpoint"] > instance["resumed_from"] and not may_count_runner:
                holders -= {instance["host"]}
            labs = {run.nodes[host].lab for host in holders}
            if len(labs) >= 2:
                soundly_saved.add(view["saved_checkpoint"])
            elif not ((labs and run.decayed(job, status.at)) or _may_have_lost_a_copy(run, status, statuses)):
                yield (
                    f"job {job} shows checkpoint {view['saved_checkpoint']} at {run.when(status.at)}, "
                    f"held away from its runner only by {sorted(holders)}"
                )


def status_never_goes_back(run: Evidence) -> Iterator[str]:
    for job, statuses in run.statuses.items():
        for key in ("saved_checkpoint", "epoch", "output_bytes"):
            for earlier, later in regressions(statuses, lambda status: status.view[key]):  # noqa: B023
                yield (
                    f"job {job} had {key} {earlier.view[key]} by {run.when(earlier.at)}, "
                    f"and {later.view[key]} when asked at {run.when(later.sent)}"
                )


def a_number_names_one_checkpoint(run: Evidence) -> Iterator[str]:
    for job, statuses in run.statuses.items():
        saves = {
            (each.view["saved_checkpoint"], heads_of(each.view)) for each in filter(_has_a_save, statuses)
        }
        for number, same in grouped(sorted(saves), lambda save: str(save[0])).items():
            if len(same) > 1:
                yield f"job {job} shows checkpoint {number} with {len(same)} different outputs"


def unsaved_work_is_shown_at_risk(run: Evidence) -> Iterator[str]:
    """All the work since the saved safe point, whatever drafts came after and however late the save."""
    for job in run.lines:
        starts = {each["epoch"]: each["started_at"] for each in run.instances.get(job, ())}
        steps = run.steps(job)
        last_step = max(steps.values(), default=math.inf)  # status may be late to hear of the end
        for status in run.statuses.get(job, ()):
            view = status.view
            if view["state"] == "running" and view["epoch"] in starts:
                went_on = steps.get(heads_of(view)[0][0], math.inf)
                saved = min(view["saved_at"] or 0, went_on + STALL_SECONDS)  # a failover may go uncounted
                unsaved = min(status.sent, last_step) - max(saved, starts[view["epoch"]])
                if view["at_risk_seconds"] < unsaved - _CLOCKS_DIFFER_SECONDS:
                    yield (
                        f"job {job} had run unsaved for {unsaved:.1f} s or more at {run.when(status.sent)}, "
                        f"and showed {view['at_risk_seconds']:.1f} s at risk"
                    )


def every_copy_verifies(run: Evidence) -> Iterator[str]:
    """A crash must leave a version whole or absent."""
    for survey in run.every(Survey):
        for copy in survey.copies:
            was_harmed = _is_being_wiped(run, survey) or survey.host in run.decayed(copy.job, survey.at)
            if copy.problem and not was_harmed:
                yield (
                    f"{survey.host} has checkpoint {copy.number} of job {copy.job} "
                    f"at {run.when(survey.at)}, but {copy.problem}"
                )


def holders_have_their_copies(run: Evidence) -> Iterator[str]:
    for survey, job, before, after in claims(run):
        copies = [copy for copy in survey.copies if copy.job == job and not copy.problem]
        number = before.view["saved_checkpoint"]
        # A holder that the ledger has moved on from still keeps its newest copy, as a base for deltas.
        superseded = not _is_same_claim(before, after, survey.host) and any(c.number > number for c in copies)
        if not superseded and not any(_is_the_saved_one(copy, before) for copy in copies):
            yield (
                f"{survey.host} was named as a holder of checkpoint {number} of job {job}, but at "
                f"{run.when(survey.at)} its disk had only {[copy.number for copy in copies]}"
            )


def claims(run: Evidence) -> Iterator[tuple[Survey, str, Status, Status]]:
    """A survey, a job, the last status before it to name that holder, and the first status after it."""
    for survey in run.every(Survey):
        naming = run.naming.get(survey.host, {})
        for job in [survey.job] if survey.job else naming:
            named = [each for each in naming.get(job, ()) if each.at < survey.sent]
            after = next((each for each in run.statuses.get(job, ()) if each.sent > survey.at), None)
            if named and after and _has_a_save(after):
                before = max(named, key=lambda status: status.view["saved_checkpoint"])
                excused = survey.host in run.decayed(job, survey.at)
                excused |= _may_have_been_let_off(run, survey, before, after)
                if not excused and not _wiped_since_saved(run, survey.host, before, survey.at):
                    yield survey, job, before, after


def _may_have_been_let_off(run: Evidence, survey: Survey, claim: Status, after: Status) -> bool:
    """A host may drop its copy once the job has been saved without it, but not while it is down."""
    statuses = run.statuses[claim.job]
    if survey.job:  # made the moment that a status named it, but that answer may have been long on its way
        return not survey.copies and _was_saved_without(statuses, survey, claim, after)
    if (moment := survey.unchanged_since) is None:
        cuts = (each.begins for each in run.outages_of(survey.host) if each.begins < survey.sent)
        cut, number = max(cuts, default=survey.sent), claim.view["saved_checkpoint"]
        return any(each.at < cut and each.view["saved_checkpoint"] > number for each in statuses)
    last = next((each for each in reversed(statuses) if each.at < min(moment, survey.sent)), None)
    first = next((each for each in statuses if each.sent > moment), None)
    return not all(each and survey.host in _holders(each) for each in (last, first))


def _was_saved_without(statuses: list[Status], survey: Survey, claim: Status, after: Status) -> bool:
    """By the last save that was decided before the disk was read, as it was first shown."""
    numbers = range(claim.view["saved_checkpoint"] + 1, after.view["saved_checkpoint"] + 1)
    later = (each for each in filter(_has_a_save, statuses) if each.view["saved_checkpoint"] in numbers)
    decided = (each for each in later if each.view["saved_at"] < survey.at)
    newest = max(decided, key=lambda each: (each.view["saved_checkpoint"], -each.at), default=None)
    return newest is not None and survey.host not in _holders(newest)


def _has_a_save(status: Status) -> bool:
    return bool(status.view["saved_checkpoint"]) and status.view["state"] not in OVER


def _holders(status: Status) -> set[str]:
    return {holder["host"] for holder in status.view["holders"]}


def _is_same_claim(before: Status, after: Status, host: str) -> bool:
    return before.view["saved_checkpoint"] == after.view["saved_checkpoint"] and host in _holders(after)


def _is_the_saved_one(copy: Copy, status: Status) -> bool:
    return (copy.number, copy.heads) == (status.view["saved_checkpoint"], heads_of(status.view))


def _is_being_wiped(run: Evidence, survey: Survey) -> bool:
    return any(wipe.overlaps(survey.sent, survey.at) for wipe in run.wipes_of(survey.host))


def _wiped_since_saved(run: Evidence, host: str, status: Status, until: float) -> bool:
    """A holder may vouch, be wiped, and only then have its vouch committed: hence the previous save."""
    if not run.wipes_of(host):
        return False
    earlier = [
        each.view["saved_at"] or run.begin.at
        for each in run.statuses[status.job]
        if each.view["saved_checkpoint"] < status.view["saved_checkpoint"]
    ]
    return any(wipe.overlaps(max(earlier, default=run.begin.at), until) for wipe in run.wipes_of(host))


def _may_have_lost_a_copy(run: Evidence, status: Status, statuses: list[Status]) -> bool:
    ever_named = {host for each in statuses if each.at <= status.at for host in _holders(each)}
    return any(_wiped_since_saved(run, host, status, status.at) for host in ever_named)
