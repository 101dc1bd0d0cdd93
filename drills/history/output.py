"""P3: a job has one output, which grows with its checkpoints and is the same for every reader."""

from collections import defaultdict
from collections.abc import Iterator

from drills.history.evidence import Evidence, grouped, heads_of, regressions
from drills.history.testimony import Hold, Survey
from drills.jobs import standard
from drills.real.researcher import OVER


def output_is_one_unbroken_chain(run: Evidence) -> Iterator[str]:
    for job, lines in run.lines.items():
        for previous, line in zip(["", *(line.link for line in lines)], lines, strict=False):
            if line.link != standard.link(previous, line.text):
                yield f"job {job} has a gap, a repeat or a splice at byte {line.offset} of its output"
                break


def epochs_take_turns(run: Evidence) -> Iterator[str]:
    for job, lines in run.lines.items():
        current = 0
        for line in lines:
            epoch = int(line.facts.get("epoch", 0))
            starts = line.facts["kind"] == "start"
            if epoch <= current if starts else epoch != current:
                yield f"job {job} has output of epoch {epoch} at byte {line.offset}, out of turn"
                break
            current = epoch


def an_epoch_has_one_runner(run: Evidence) -> Iterator[str]:
    for job, statuses in run.statuses.items():
        views = (each.view for each in statuses if each.view["state"] == "running")
        runners = {(view["epoch"], view["host"]) for view in views if view["host"]}  # a lost one is not named
        runners |= {(each["epoch"], each["host"]) for each in run.instances.get(job, ())}
        for epoch, same in grouped(sorted(runners), lambda runner: str(runner[0])).items():
            if len(same) > 1:
                yield f"job {job} ran epoch {epoch} on {' and '.join(host for _, host in same)}"


def a_save_is_made_by_its_runner(run: Evidence) -> Iterator[str]:
    """By the epoch that its root hash covers. Two epochs that printed nothing have the same output."""
    makers = defaultdict(set)
    for copy in (copy for survey in run.every(Survey) for copy in survey.copies):
        if copy.epoch:
            makers[copy.job, copy.number, copy.heads].add(copy.epoch)
    for job in run.instances:
        for number, save in (saves := run.saves.get(job, {})).items():
            heads, (_, runner) = heads_of(save.view), run.saver(job, number)
            is_new = heads[0][0] and all(heads_of(saves[n].view) != heads for n in saves if n < number)
            if (epochs := makers[job, number, heads]) and runner not in epochs and is_new:
                yield f"checkpoint {number} of job {job} is of epoch {min(epochs)}, when {runner} had the job"


def a_held_job_commits_nothing(run: Evidence) -> Iterator[str]:
    """From the hold's acknowledgement until the release is sent. A job that ended first stays as it ended."""
    for hold in run.every(Hold):
        statuses = run.statuses.get(hold.job, ())
        views = [each.view for each in statuses if hold.acknowledged < each.sent and each.at < hold.at]
        seen = {(view["state"], view["saved_checkpoint"], view["output_bytes"]) for view in views}
        if len(seen) > 1 or any(view["state"] not in ("held", *OVER) for view in views):
            yield f"job {hold.job} was held at {run.when(hold.acknowledged)}, and then showed {sorted(seen)}"


def readers_see_the_final_bytes(run: Evidence) -> Iterator[str]:
    for job, output in run.outputs.items():
        for part in run.reads.get(job, ()):
            if output[part.offset : part.offset + len(part.data)] != part.data:
                yield f"job {job} showed bytes at offset {part.offset} that are not in its final output"
            elif part.length > len(output) or (part.final and part.length != len(output)):
                yield f"job {job} showed a length of {part.length}, and ended with {len(output)} bytes"


def output_never_shrinks(run: Evidence) -> Iterator[str]:
    for job, parts in run.reads.items():
        for earlier, later in regressions(parts, lambda part: part.length):
            yield (
                f"job {job} had {earlier.length} bytes of output by {run.when(earlier.at)}, "
                f"and {later.length} when asked at {run.when(later.sent)}"
            )


def output_is_tied_to_the_state_on_disk(run: Evidence) -> Iterator[str]:
    """In a copy that was committed, the last line that the state remembers is the last one of its output."""
    shown = {
        (job, status.view["saved_checkpoint"], status.view["output"][0][1])
        for job, statuses in run.statuses.items()
        for status in statuses
    }
    links = {job: {line.end: line.link for line in lines} for job, lines in run.lines.items()}
    for survey in run.every(Survey):
        for copy in survey.copies:
            if copy.heads and copy.chain and copy.job in links:
                length, digest = copy.heads[0]
                if (copy.job, copy.number, digest) in shown and links[copy.job].get(length) != copy.chain:
                    yield (
                        f"checkpoint {copy.number} of job {copy.job} on {survey.host} was committed with "
                        f"{length} bytes of output, which is not what the job had written by then"
                    )
