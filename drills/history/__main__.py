"""python -m drills.history RUN_DIR"""

import sys
from collections.abc import Iterator
from pathlib import Path

import click

from drills.history.checks import PROMISES, breaches
from drills.history.disruption import stalls
from drills.history.evidence import Evidence
from drills.history.reach import reached
from drills.history.saved import claims
from drills.history.testimony import UNDECIDED, Attempt, Listing, Survey, Unanswered
from drills.record import RECORD_FILE, Output, Status

_MOST_SHOWN = 5


@click.command()
@click.argument("folder", metavar="RUN_DIR", type=click.Path(exists=True, file_okay=False, path_type=Path))
def main(folder: Path) -> None:
    """Check a finished drill against the promises. Exits 0 only if every check holds."""
    if not (folder / RECORD_FILE).exists():
        raise click.ClickException(f"{folder} has no {RECORD_FILE}. Name the --out of a drill.")
    run = Evidence.read(folder)
    if not any(isinstance(entry, Listing | Unanswered) for entry in run.entries):
        raise click.ClickException(
            "No witness saw this run to its end. Run the drill with --hook drills.history.witness:hook."
        )
    for line in _summary(run):
        click.echo(line)
    found = breaches(run)
    for promise, checks in PROMISES.items():
        click.echo(f"{promise:<13}{'BROKEN' if found.keys() & set(checks) else 'held'}")
        for check in checks:
            if findings := found.get(check):
                click.echo(f"  not true that {check.__name__.replace('_', ' ')} ({len(findings)}):")
                click.echo("\n".join(f"    {finding}" for finding in findings[:_MOST_SHOWN]))
    sys.exit(1 if found else 0)


def _summary(run: Evidence) -> Iterator[str]:
    attempts = run.every(Attempt)
    undecided = sum(each.code in UNDECIDED for each in attempts)
    refused = sum(each.id is None for each in attempts) - undecided
    restores = sum(len(instances[1:]) for instances in run.instances.values())
    copies = sum(len(survey.copies) for survey in run.every(Survey))
    yield f"Run          {run.begin.scenario}, seed {run.begin.seed}, {len(run.outages)} faults"
    yield f"Jobs         {len(run.outputs)} ended, after {restores} restores"
    yield f"Reads        {len(run.every(Status))} of status, {len(run.every(Output))} of output"
    yield f"Submissions  {len(attempts)} attempts: {undecided} undecided, {refused} refused"
    yield f"Disks        {copies} copies read, {len(list(claims(run)))} holders' claims tested"
    if met := [f"{count} {what}" for what, count in reached(run).items() if count]:
        yield f"Met          {', '.join(met)}"
    for stall in stalls(run):
        outage = stall.outage
        notes = [", from its end"] * stall.from_its_end + [", among other faults"] * (not stall.is_alone)
        saves = f"{min(stall.saves):.1f} to {max(stall.saves):.1f} s" if stall.saves else "of no job"
        yield (
            f"Stall        {outage.action} of {outage.cause} at {run.when(outage.begins)}{''.join(notes)}: "
            f"submission {stall.submission:.1f} s, saves {saves}"
        )


if __name__ == "__main__":
    main()
