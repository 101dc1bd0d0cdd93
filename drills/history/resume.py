"""P2: an instance starts from the latest saved checkpoint, and finds there what the job left."""

from collections.abc import Iterator

from drills.history.evidence import Evidence, heads_of
from drills.history.testimony import Resumed, Signalled
from drills.record import Answer


def instances_resume_from_the_latest_save(run: Evidence) -> Iterator[str]:
    for job, instances in run.instances.items():
        latest = 0
        for instance in instances:
            epoch, origin = instance["epoch"], instance["resumed_from"]
            views = [status.view for status in run.statuses.get(job, ())]
            shown = max((view["saved_checkpoint"] for view in views if view["epoch"] < epoch), default=0)
            if origin != latest or origin < shown:
                yield (
                    f"job {job} resumed in epoch {epoch} from checkpoint {origin}, "
                    f"but its history had reached {latest} and its status {shown}"
                )
            latest = max(origin, instance["saved_checkpoint"])


def only_a_save_is_resumed_from(run: Evidence) -> Iterator[str]:
    """A trial's epoch shows only with a save of its draft or later work, which P1 follows to the disks."""
    for job, instances in run.instances.items():
        origins = {each["epoch"]: each["resumed_from"] for each in instances}
        for status in run.statuses.get(job, ()):
            epoch, saved = status.view["epoch"], status.view["saved_checkpoint"]
            if saved < origins.get(epoch, 0):
                yield f"job {job} resumed in epoch {epoch} from {origins[epoch]}, with only {saved} saved"


def jobs_see_the_checkpoint_that_was_shown(run: Evidence) -> Iterator[str]:
    """An instance's first line says what it was told, and comes right after that checkpoint's output."""
    for job, lines in run.lines.items():
        origins = {each["epoch"]: each["resumed_from"] for each in run.instances.get(job, ())}
        views = [status.view for status in run.statuses.get(job, ()) if status.view["ended_at"] is None]
        lengths = {view["saved_checkpoint"]: heads_of(view)[0][0] for view in views}
        for line in lines:
            if line.facts["kind"] != "start":
                continue
            epoch, origin = int(line.facts["epoch"]), int(line.facts["checkpoint"])
            if origins.get(epoch) != origin:
                yield f"job {job} saw checkpoint {origin} in epoch {epoch}, not {origins.get(epoch)}"
            elif lengths.get(origin, line.offset) != line.offset:
                yield (
                    f"job {job} resumed from checkpoint {origin} at byte {line.offset} of its output, "
                    f"but that checkpoint was shown with {lengths[origin]}"
                )


def jobs_get_the_right_answer(run: Evidence) -> Iterator[str]:
    """The standard job fails if its state is partial or corrupt, and its result depends on every line."""
    for answer in run.every(Answer):
        if answer.problem:
            yield f"job {answer.job}: {answer.problem}"


def a_signalled_job_is_restored(run: Evidence) -> Iterator[str]:
    """Its work was cut short, so it neither succeeds in that epoch nor, having no retries, fails."""
    for each in run.every(Signalled):
        printed = each.stdout.strip()
        if not (each.state == "succeeded" and printed.isdigit() and int(printed) != each.epoch):
            yield f"after {each.what} in epoch {each.epoch}, job {each.job} {each.state} with {each.stdout!r}"


def a_cancelled_job_keeps_its_latest_save(run: Evidence) -> Iterator[str]:
    for each in run.every(Resumed):
        if each.problem:
            yield f"job {each.job} could not be resumed: {each.problem}"
        elif each.fetched != each.committed:
            yield f"the checkpoint that job {each.job} gave is not the one that its output was committed with"
        elif each.kept != each.committed + each.printed:
            yield f"the job that resumed job {each.job} did not go on from its last checkpoint"
