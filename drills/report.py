"""Prints a finished run's figures: python -m drills.report DIR."""

import click

from drills import record
from drills.figures import Figures, figures_of
from drills.record import Event, only
from tidepool.model.units import format_size


def describe(events: list[Event], figures: Figures) -> str:
    (begin,) = only(record.Begin, events)
    hosts = sum(node.role == "host" for node in begin.nodes)
    rows = [
        (
            "Run",
            f"{begin.scenario}, seed {begin.seed}, real, {hosts} hosts, {events[-1].at - begin.at:.0f} s",
        ),
        ("Network", begin.network),
        ("Jobs", f"{figures.jobs}, with {figures.saves} saves; {figures.withdrawn} more withdrawn unstarted"),
        ("Lost time", f"{figures.lost_time:.2%}"),
    ]
    if tail := figures.lost_time_by_job:
        rows.append(("  by job", f"median {tail.median:.2%}, p99 {tail.p99:.2%}, worst {tail.worst:.2%}"))
    rows.append(("Goodput", f"{figures.goodput:.1%} of lent slot time"))
    if figures.uplink_bytes_a_job_hour is not None:
        rows.append(("Uplinks", f"{format_size(figures.uplink_bytes_a_job_hour)} a kept job hour"))
    if peaks := sorted(figures.peak_link_use.items(), key=lambda item: -item[1])[:4]:
        rows.append(
            ("Peak links", ", ".join(f"{name} {use:.0%}" for name, use in peaks) + " of budget in 10 s")
        )
    unprovoked = f"{figures.unprovoked_restores} with no fault on the runner"
    rows.append(("Restores", f"{figures.restores}, {unprovoked}; {figures.stranded} stranded"))
    for fault, each in figures.running_again.items():
        times = f"median {each.median:.2f} s, p99 {each.p99:.2f} s, worst {each.worst:.2f} s"
        rows.append(("Running again", f"after {fault}: {each.count} jobs, {times}"))
    for stall in figures.stalls:
        save = f"the next save {_seconds(stall.save)}" if stall.had_jobs else "and no job ran there"
        times = f"a submission took {_seconds(stall.submission)}, {save}"
        rows.append(("Stall", f"after {stall.fault}: {times}"))
    if figures.saturated_seconds:
        rows.append(("Beware", f"the machine had no idle CPU for {figures.saturated_seconds:.0f} s"))
    rows += [("WRONG", problem) for problem in figures.problems[:20]]
    verdict = f"{len(figures.problems)} problems" if figures.problems else "every answer was right"
    return "\n".join(f"{label:<15}{text}" for label, text in [*rows, ("Verdict", verdict)])


def _seconds(value: float | None) -> str:
    return "for ever" if value is None else f"{value:.2f} s"


@click.command()
@click.argument("events", metavar="DIR", type=record.record_named)
def main(events: list[Event]) -> None:
    """Print the figures of the run that wrote DIR."""
    click.echo(describe(events, figures_of(events)))


if __name__ == "__main__":
    main()
