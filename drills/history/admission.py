"""P4: what was acknowledged exists exactly once and is seen through; what was refused does not exist."""

from collections.abc import Iterator

from drills.history.asking import ADMIN
from drills.history.evidence import Evidence, grouped, regressions
from drills.history.testimony import UNDECIDED, Attempt, Cancelled, Listing, Refusal, Unanswered
from drills.real.researcher import OVER
from drills.record import Answer, Crash, Erred, Probe, Submit, Withdraw
from drills.scenario import Action


def a_key_gives_one_job(run: Evidence) -> Iterator[str]:
    pairs = sorted({(f"{user}/{key}", job) for user, key, job in _acknowledged(run)})
    for key, same in grouped(pairs, lambda pair: pair[0]).items():
        if len(same) > 1:
            yield f"the key {key} gave the jobs {[job for _, job in same]}"
    for job, same in grouped(pairs, lambda pair: pair[1]).items():
        if len(same) > 1:
            yield f"the id {job} was given to the keys {[key for key, _ in same]}"


def acknowledged_jobs_exist(run: Evidence) -> Iterator[str]:
    listed = {(each.user, job["id"]) for each in run.every(Listing) for job in each.jobs}
    is_listed = not any(each.what == "listings" for each in run.every(Unanswered))
    for user, key, job in sorted(_acknowledged(run)):
        if is_listed and (user, job) not in listed:
            yield f"job {job} was acknowledged for the key {key}, and is not listed at the end"
    for refusal in run.every(Refusal):
        yield f"{refusal.request} got {refusal.code} at {run.when(refusal.at)}: {refusal.message}"


def no_other_jobs_exist(run: Evidence) -> Iterator[str]:
    """Every client repeats its key until it has an answer, so any other job is a double or was refused."""
    acknowledged = {job for _, _, job in _acknowledged(run)}
    unanswered = {each.key for each in run.every(Attempt) if each.code in UNDECIDED}
    unanswered -= {key for _, key, _ in _acknowledged(run)}
    for listing in run.every(Listing):
        for name, jobs in grouped(listing.jobs, lambda job: job["name"]).items():
            others = [job["id"] for job in jobs if job["id"] not in acknowledged]
            if name != "probe" and len(others) > (name in unanswered):  # the runner abandons its last probes
                yield f"the jobs {others}, named {name}, exist and were never acknowledged"


def refusals_have_a_true_reason(run: Evidence) -> Iterator[str]:
    for key, attempts in grouped(run.every(Attempt), lambda attempt: attempt.key).items():
        decided = [each for each in attempts if each.code not in UNDECIDED]
        for attempt in decided:
            if attempt.id is None and not (attempt.code == "overloaded" and attempt.message):
                yield f"a submission got {attempt.code!r} at {run.when(attempt.at)}: {attempt.message!r}"
        for _, later in regressions(decided, lambda attempt: attempt.id is not None):
            yield f"the key {key} was acknowledged, and refused when repeated at {run.when(later.sent)}"


def an_end_is_final(run: Evidence) -> Iterator[str]:
    for job, statuses in run.statuses.items():
        for _, later in regressions(statuses, lambda status: status.view["state"] in OVER):
            yield f"job {job} was over, and then {later.view['state']} at {run.when(later.sent)}"
        if len(ends := {status.view["state"] for status in statuses} & set(OVER)) > 1:
            yield f"job {job} ended as {sorted(ends)}"
    last = {job["id"]: job["state"] for listing in run.every(Listing) for job in listing.jobs}
    for cancel in run.every(Cancelled):
        later_on = [each.view["state"] for each in run.statuses.get(cancel.job, ()) if each.sent > cancel.at]
        if states := {*later_on, last.get(cancel.job, "cancelled")} - {"cancelled"}:
            yield f"job {cancel.job} was cancelled at {run.when(cancel.at)}, and later {sorted(states)}"


def every_job_finishes(run: Evidence) -> Iterator[str]:
    """Unless wipes have taken every copy, and the job is held for that reason (rule 8)."""
    done = {each.job for each in run.every(Answer)} | {each.job for each in run.every(Withdraw)}
    for job in sorted({job for submit in run.every(Submit) for job in submit.jobs} - done):
        statuses = run.statuses.get(job, [])
        view = statuses[-1].view if statuses else {"state": "never shown", "reason": ""}
        named = [each.view["holders"] for each in statuses if each.view["holders"]]
        all_wiped = named and all(run.wipes_of(holder["host"]) for holder in named[-1])
        if not (view["state"] == "held" and view["reason"] and all_wiped):
            yield f"job {job} is still {view['state']}: {view['reason']}"


def the_pool_answers_in_the_end(run: Evidence) -> Iterator[str]:
    for each in run.every(Unanswered):
        yield f"the witness gave up on its last {each.what} at {run.when(each.at)}"


def no_node_ends_by_itself(run: Evidence) -> Iterator[str]:
    """But for a broker whose vault was hit, which has a check of its own, and a node with flipped bits, which
    may stop with an error until its settings and keys are put back."""
    excused = [crash for outage in run.outages for crash in run.exits_during(outage)]
    for crash in run.every(Crash):
        flips = (each for each in run.outages_of(crash.node) if each.action is Action.FLIP_BITS)
        if crash not in excused and not (crash.code and any(f.overlaps(crash.at, crash.at) for f in flips)):
            yield f"{crash.node} ended at {run.when(crash.at)} with code {crash.code}"
    for each in run.every(Erred):  # it would have ended, had it not kept the error to one job
        yield f"{each.node} logged: {each.line}"


def _acknowledged(run: Evidence) -> set[tuple[str, str, str]]:
    """User, key and id."""
    return (
        {(each.user, each.key, each.id) for each in run.every(Submit) if each.id}
        | {(ADMIN, each.key, each.id) for each in run.every(Attempt) if each.id}
        | {(ADMIN, f"probe{each.fault_at}", each.id) for each in run.every(Probe)}
    )
