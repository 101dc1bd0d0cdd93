"""What the pool says that it has done on request stays done: a save, a revocation and their record."""

from collections.abc import Iterator

from drills.history.evidence import Evidence
from drills.history.testimony import AskedSave, Revoked


def an_asked_save_has_all_earlier_work(run: Evidence) -> Iterator[str]:
    """Unless a later instance made the save or ended the job, as the first may have been lost beforehand."""
    for each in run.every(AskedSave):
        if (output := run.outputs.get(each.job)) is None:
            continue
        is_over = each.committed == len(output)
        maker = run.instances[each.job][-1]["epoch"] if is_over else run.saver(each.job, each.number)[1]
        if maker <= each.epoch and not output[each.offset : each.committed].startswith(each.live):
            yield f"job {each.job} was called saved, without what it had printed by {run.when(each.sent)}"


def a_token_works_until_it_is_revoked(run: Evidence) -> Iterator[str]:
    for each in run.every(Revoked):
        if each.works or not each.worked:
            yield f"{each.user}'s token was {'accepted when revoked' if each.works else 'refused when new'}"


def the_audit_log_has_each_act_once(run: Evidence) -> Iterator[str]:
    for each in run.every(Revoked):
        if each.acts != ["user.add", "token.issue", "token.revoke"]:
            yield f"the audit log has {each.acts} for {each.user}"
