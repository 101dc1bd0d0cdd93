"""P1: what `status` calls saved is on two disks in different labs, and is never taken back.

The pool has one excuse, `_harmed`: the drill destroyed or damaged a copy too lately for the pool to know.
The others are for what the record cannot show, as it has only some statuses:

- A disk is not held to a save once a later one is decided without it. `_had_an_unseen_save` counts one that
  only a reader of output met.
- Nor once a status has shown it replaced by holders in two labs, as when its disk is wanted for a job.
- A holder answers from the time of the save, unless `_came_by_repair` finds the one that it replaced.
- A disk may have, in place of its save, any later one up to the next status.
- `_took_over`: a save that is first seen after a restore no longer names the holder that now runs the job.
  On many machines, hosts' own notes say who had stored such a save when it was committed.
- Clocks may differ a little, and a safe point may be dated late by a failover. A guest's is not dated at all.
"""

import math
from collections.abc import Iterator

from drills.history.disruption import STALL_SECONDS
from drills.history.evidence import DEATHS, Evidence, grouped, has_a_save, heads_of, holders_of, regressions
from drills.history.testimony import Survey
from drills.record import Status
from drills.scenario import Action

_CLOCKS_DIFFER_SECONDS = 0.5
_MACHINES_DIFFER_SECONDS = 0.05  # the most that a drill on many machines allows
_STOPS = (*DEATHS, Action.PAUSE, Action.CUT_OFF)  # under which a host receives nothing


def two_labs_hold_each_save(run: Evidence) -> Iterator[str]:
    """Besides the host that saved it, which may become a holder only once it has stopped running the job.

    A save that adopts a trial must leave out the trial's host, and not the one that made its draft.
    """
    for job, statuses in run.statuses.items():
        suspects = {host for each in statuses for host in holders_of(each)} | run.damaged_hosts(job)
        for status in filter(has_a_save, statuses):
            number, holders = status.view["saved_checkpoint"], holders_of(status)
            holders |= {host for host in suspects - holders if _harmed(run, host, status, status.at)}
            saver, epoch = _runner_at_commit(run, job, number)
            is_first = status is run.saves[job][number]
            if is_first and _span_two_labs(run, holders) and _took_over(run, status):
                holders.add(status.view["host"])
            if is_first and _span_two_labs(run, holders) and status.view["epoch"] > epoch:
                holders |= _stored_before_commit(run, status)
            if is_first or (status.view["host"], status.view["epoch"]) == (saver, epoch):
                holders -= {saver}
            if not _span_two_labs(run, holders):
                yield (
                    f"job {job} shows checkpoint {number} at {run.when(status.at)}, "
                    f"held away from its runner only by {sorted(holders)}"
                )


def _runner_at_commit(run: Evidence, job: str, number: int) -> tuple[str, int]:
    saver, saved_at = run.saver(job, number), run.saves[job][number].view["saved_at"]
    trials = [
        (each["host"], each["epoch"])
        for each in run.instances.get(job, ())
        if each.get("from_draft") and each["resumed_from"] == number and each["started_at"] < saved_at
    ]
    return trials[-1] if trials else saver


def _stored_before_commit(run: Evidence, save: Status) -> set[str]:
    committed = save.view["saved_at"] + _MACHINES_DIFFER_SECONDS
    notes, name = run.stored.get(save.job, ()), (_number(save), run.saver(save.job, _number(save))[1])
    return {each.host for each in notes if (each.number, each.epoch) == name and each.at < committed}


def _span_two_labs(run: Evidence, hosts: set[str]) -> bool:
    return len({run.nodes[host].lab for host in hosts}) > 1


def _took_over(run: Evidence, first: Status) -> bool:
    """Whether a holder now runs the job, and the saver is named in its place.

    It held the save before, or is named for this one by an earlier read whose answer came later.
    """
    saver, epoch = run.saver(first.job, _number(first))
    earlier = [each for each in run.saves[first.job].values() if _number(each) < _number(first)]
    overtaken = [e for e in run.statuses[first.job] if _number(e) == _number(first) and e.sent < first.sent]
    held = {host for each in (*earlier[-1:], *overtaken) for host in holders_of(each)} - holders_of(first)
    return first.view["epoch"] > epoch and saver in holders_of(first) and first.view["host"] in held


def holders_have_their_copies(run: Evidence) -> Iterator[str]:
    """The checkpoint that they were named for, or one that was saved by the time of the next status."""
    unmet = [(look, claim) for look, claim, after in claims(run) if not _has(look, claim, _number(after))]
    for survey, claim in unmet:
        job, number = claim.job, _number(claim)
        lacking = {look.host for look, each in unmet if (each.job, _number(each)) == (job, number)}
        if not _came_by_repair(run, survey, run.saves[job][number], lacking):
            copies = [(copy.number, copy.problem) for copy in survey.copies if copy.job == job]
            yield (
                f"{survey.host} was named as a holder of checkpoint {number} of job {job}, but at "
                f"{run.when(survey.at)} its disk had {copies}"
            )


def _has(survey: Survey, save: Status, latest: int) -> bool:
    """A sound copy of that save, or of a later one up to that number."""
    return any(
        _number(save) <= copy.number <= latest
        and (copy.number > _number(save) or copy.heads == heads_of(save.view))
        for copy in survey.copies
        if copy.job == save.job and not copy.problem
    )


def _came_by_repair(run: Evidence, survey: Survey, first: Status, lacking: set[str]) -> bool:
    """Whether the look came before any status of that save, and two labs had the save without this host.

    One of them must have failed before that status, and its disk must show the save while it is still down.
    """
    saved_at, named = first.view["saved_at"], holders_of(first)
    looks = [each for each in run.every(Survey) if each.host not in named and each.job in (None, first.job)]
    replaced = {
        look.host
        for look in looks
        for fault in run.outages_of(look.host)
        if fault.action in _STOPS and saved_at < fault.begins < first.at
        if run.last_changed(look) <= fault.ends and _has(look, first, _number(first))
    } - {
        look.host
        for look in looks
        if saved_at < run.last_changed(look) < first.at and not _has(look, first, _number(first))
    }
    others = (named | replaced) - lacking - {run.saver(first.job, _number(first))[0]}
    was_unnamed = min(survey.sent, run.last_changed(survey)) < first.at
    return was_unnamed and len(lacking) <= len(replaced & others) and _span_two_labs(run, others)


def claims(run: Evidence) -> Iterator[tuple[Survey, Status, Status]]:
    """Each look at a disk that had to have a save: with the status that says so, and the first after it.

    A holder must keep its copy until a later save is decided without it (rule 5).
    """
    for survey in run.every(Survey):
        naming, moment = run.naming.get(survey.host, {}), run.last_changed(survey)
        # A whole disk is read by its own machine, and so by another clock than the leader's or the client's.
        began = survey.sent - (0.0 if survey.job else _MACHINES_DIFFER_SECONDS)
        for job in [survey.job] if survey.job else naming:
            after = next((each for each in run.statuses.get(job, ()) if each.sent > survey.at), None)
            named = [each for each in naming.get(job, ()) if each.at < began]
            if not (named and after and has_a_save(after)):
                continue
            saves = [each for number, each in run.saves[job].items() if number <= _number(after)]
            before = [each for each in saves if each.view["saved_at"] < min(moment, began)]
            claim = max(
                named + [each for each in before[-1:] if survey.host in holders_of(each)], key=_number
            )
            newer = [
                each for each in saves if _number(each) > _number(claim) and each.view["saved_at"] < moment
            ]
            is_replaced = newer and survey.host not in holders_of(newer[-1])
            if not newer and _number(after) > _number(claim) + 1 and survey.host not in holders_of(after):
                is_replaced = _had_an_unseen_save(run, claim, survey.host, moment)
            is_replaced = is_replaced or _made_way(run, survey, claim, named[-1])
            if not (is_replaced or _harmed(run, survey.host, claim, survey.at)):
                yield survey, claim, after


def _made_way(run: Evidence, survey: Survey, claim: Status, named: Status) -> bool:
    """Whether a status since its last naming, and before the look, showed that save in two other labs."""
    return any(
        named.at < each.sent
        and each.at < min(survey.sent, run.last_changed(survey))
        and _number(each) == _number(claim)
        and survey.host not in holders_of(each)
        and _span_two_labs(run, holders_of(each) - {each.view["host"]})
        for each in run.statuses[claim.job]
    )


def _had_an_unseen_save(run: Evidence, before: Status, host: str, moment: float) -> bool:
    """Whether a reader met one that no status showed, which may have replaced that host by that moment."""
    following = next(each for number, each in run.saves[before.job].items() if number > _number(before))
    least, most = (heads_of(each.view)[0][0] for each in (before, following))
    reads = run.reads.get(before.job, ())
    if host in holders_of(following) or any(each.sent > moment and each.length <= least for each in reads):
        return False
    later_steps = (offset for offset, at in run.steps(before.job).items() if at > moment)
    printed = min(later_steps, default=math.inf)  # no save can cover more by then
    return any(least < each.length < most and each.length <= printed for each in reads)


def _harmed(run: Evidence, host: str, save: Status, until: float) -> bool:
    """Whether the host's copy may have been destroyed since it last read it for that save (rule 4).

    It vouched at some time after the save before, and might be wiped before its vouch is committed.
    """
    if not run.has_harm:
        return False
    earlier = [each for number, each in run.saves[save.job].items() if number < _number(save)]
    vouched = earlier[-1].view["saved_at"] if earlier else run.begin.at
    is_wiped = any(wipe.overlaps(vouched, until) for wipe in run.wipes_of(host))
    return is_wiped or run.is_damaged(host, save.job, vouched - _CLOCKS_DIFFER_SECONDS, until)


def every_copy_verifies(run: Evidence) -> Iterator[str]:
    """A crash must leave a version whole or absent. Only the drill itself may damage one."""
    for survey in run.every(Survey):
        is_wiped = any(wipe.overlaps(survey.sent, survey.at) for wipe in run.wipes_of(survey.host))
        for copy in survey.copies:
            if copy.problem and not (is_wiped or run.is_damaged(survey.host, copy.job, -math.inf, survey.at)):
                yield (
                    f"{survey.host} has checkpoint {copy.number} of job {copy.job} "
                    f"at {run.when(survey.at)}, but {copy.problem}"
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
            (each.view["saved_checkpoint"], heads_of(each.view)) for each in filter(has_a_save, statuses)
        }
        for number, same in grouped(sorted(saves), lambda save: str(save[0])).items():
            if len(same) > 1:
                yield f"job {job} shows checkpoint {number} with {len(same)} different outputs"


def unsaved_work_is_shown_at_risk(run: Evidence) -> Iterator[str]:
    """All the work since the saved safe point, whatever drafts came after and however late the save."""
    guests = set(run.jobs_of("vm"))  # whose clocks fall behind, and so cannot date a safe point
    for job in run.lines:
        starts = {each["epoch"]: each["started_at"] for each in run.instances.get(job, ())}
        steps = run.steps(job)
        last_step = max(steps.values(), default=math.inf)  # status may be late to hear of the end
        for status in run.statuses.get(job, ()):
            view = status.view
            if view["state"] == "running" and view["epoch"] in starts:
                went_on = math.inf if job in guests else steps.get(heads_of(view)[0][0], math.inf)
                saved = min(view["saved_at"] or 0, went_on + STALL_SECONDS)  # a failover may go uncounted
                since, until = max(saved, starts[view["epoch"]]), min(status.sent, last_step)
                unsaved = until - since - _seconds_paused(run, view["host"], since, until)
                if view["at_risk_seconds"] < unsaved - _CLOCKS_DIFFER_SECONDS:
                    yield (
                        f"job {job} had run unsaved for {unsaved:.1f} s or more at {run.when(status.sent)}, "
                        f"and showed {view['at_risk_seconds']:.1f} s at risk"
                    )


def _seconds_paused(run: Evidence, host: str, since: float, until: float) -> float:
    """In which its jobs did no work."""
    pauses = (each for each in run.outages_of(host) if each.action is Action.PAUSE)
    seconds = 0.0
    for pause in sorted(pauses, key=lambda each: each.begins):
        seconds += max(min(pause.ends, until) - max(pause.begins, since), 0.0)
        since = max(since, pause.ends)
    return seconds


def _number(status: Status) -> int:
    return int(status.view["saved_checkpoint"])
