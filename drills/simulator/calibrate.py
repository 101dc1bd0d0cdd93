"""python -m drills.simulator.calibrate FOLDER: what the standard jobs of a real drill waited for."""

import re
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from statistics import fmean, median

import click

from drills import record
from drills.record import Event, only

SETTLED_STEP = 40  # by then a job has made up for the time that it took to make its state
SLIGHT_SECONDS = 0.005  # a step that is later than this was held up by more than a safe point
OUTAGE_SECONDS = 2.0


@click.command()
@click.argument("events", metavar="FOLDER", type=record.record_named)
def main(events: list[Event]) -> None:
    """Print each cost in seconds, over the jobs of the record in FOLDER."""
    costs: defaultdict[str, list[float]] = defaultdict(list)
    for name, seconds in _costs(events):
        costs[name].append(seconds)
    for name, values in sorted(costs.items()):
        click.echo(f"{name:22} mean {fmean(values):.5f}  median {median(values):.5f}  of {len(values)}")


def _costs(events: list[Event]) -> Iterator[tuple[str, float]]:
    lengths = {
        job: task.length
        for submit in only(record.Submit, events)
        for job, task in zip(submit.jobs, submit.tasks, strict=False)
    }
    views = {status.job: status.view for status in only(record.Status, events)}
    answers = {answer.job: answer for answer in only(record.Answer, events) if not answer.problem}
    pieces: defaultdict[str, dict[int, bytes]] = defaultdict(dict)
    ends: dict[str, float] = {}
    for output in only(record.Output, events):
        pieces[output.job][output.offset] = output.data
        if output.final:
            ends.setdefault(output.job, output.at)
    for history in only(record.History, events):
        job, instances = history.job, [each for each in history.instances if not each["on_trial"]]
        text = b"".join(data for _, data in sorted(pieces[job].items()))
        steps = [float(time) for time in re.findall(rb"^step .*time=(\S+)", text, re.MULTILINE)]
        if job not in answers or len(steps) <= SETTLED_STEP + 1:
            continue
        for each in instances[1:]:
            if views[job]["saved_checkpoint"] and (said := answers[job].starts.get(each["epoch"])):
                yield "program_start", said - each["started_at"]
        if len(instances) == 1:
            step = lengths[job] / len(steps)
            yield "first start", steps[SETTLED_STEP] - SETTLED_STEP * step - instances[0]["started_at"]
            yield "end", ends[job] - steps[-1] - step
            yield from _delays(steps[SETTLED_STEP:], step, views[job]["saved_checkpoint"] - 1)


def _delays(times: list[float], step: float, saves: int) -> Iterator[tuple[str, float]]:
    delays = [later - earlier - step for earlier, later in pairwise(times)]
    usual = fmean([delay for delay in delays if abs(delay) < SLIGHT_SECONDS] or [0.0])
    yield "unwanted_safe_point", usual
    if saves > 0:
        yield "pause", sum(delay - usual for delay in delays if delay < OUTAGE_SECONDS) / saves


if __name__ == "__main__":
    main()
