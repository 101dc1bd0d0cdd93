"""What docs/administering.md promises of drains, backups and certificates."""

from collections.abc import Iterator

from drills.history.evidence import Evidence, heads_of
from drills.history.testimony import Backup, Certificates, Drain
from drills.record import Status, Submit
from drills.scenario import Action

_UNDER_WAY_SECONDS = 5.0  # a start may have been decided just before the drain
_RENEWAL_SECONDS = 30.0


def drained_hosts_get_nothing(run: Evidence) -> Iterator[str]:
    for drain in run.every(Drain):
        if not drain.is_listed:
            yield f"the drain of {drain.hosts} was forgotten by {run.when(drain.at)}"
        for job, instances in run.instances.items():
            for each in instances:
                is_during = drain.acknowledged + _UNDER_WAY_SECONDS < each["started_at"] < drain.at
                if is_during and each["host"] in drain.hosts:
                    yield f"job {job} started on the drained {each['host']} at {run.when(each['started_at'])}"
        for status in run.every(Status):
            view = status.view
            if drain.emptied and drain.emptied < status.sent and status.at < drain.at:
                used = {holder["host"] for holder in view["holders"]}
                used |= {view["host"]} if view["state"] == "running" else set()
                for host in sorted(used.intersection(drain.hosts)):
                    yield f"job {status.job} used {host} at {run.when(status.at)}, after it was called empty"


def backups_have_all_that_was_shown(run: Evidence) -> Iterator[str]:
    for backup in run.every(Backup):
        name = f"the backup of {run.when(backup.sent)}"
        if backup.problem:
            yield f"{name} is of no use: {backup.problem}"
            continue
        for job in (job for each in run.every(Submit) if each.at < backup.sent for job in each.jobs):
            views = [each.view for each in run.statuses.get(job, ()) if each.at < backup.sent]
            shown = max((heads_of(view)[0][0] for view in views), default=0)
            if (kept := backup.outputs.get(job)) is None:
                yield f"{name} lacks job {job}"
            elif len(kept) < shown or not run.outputs.get(job, kept).startswith(kept):
                yield f"{name} has {len(kept)} bytes of job {job}, which are not all that was shown"


def old_certificates_are_renewed(run: Evidence) -> Iterator[str]:
    for look in run.every(Certificates):
        for node in sorted(restarted(run, look).intersection(look.still_old)):
            yield f"{node} started on an old certificate, and still had it at {run.when(look.at)}"


def restarted(run: Evidence, look: Certificates) -> set[str]:
    """The nodes that read their old certificates, and then had time."""
    return {
        node
        for each in run.outages
        if each.action is Action.KILL and look.sent < each.ends < look.at - _RENEWAL_SECONDS
        for node in each.nodes
    }
