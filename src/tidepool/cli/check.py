"""`tidepool check`."""

import sys
from pathlib import Path

import click
from msgspec.structs import replace

from tidepool.cli.options import DURATION
from tidepool.cli.text import fields, note, printable
from tidepool.client.inputs import is_in_pool
from tidepool.client.job_file import read_job_file
from tidepool.client.lint import lint
from tidepool.model.units import format_duration

EXIT_UNKNOWN = 4
SHORTEST_SECONDS = 1.0


@click.command()
@click.argument("file", metavar="JOB.toml", type=click.Path(path_type=Path))
@click.option("--within", type=DURATION, default="10m", help="Time for all the runs.  [default: 10m]")
@click.option("--task", type=click.IntRange(min=0), default=0, metavar="N", help="Of an array.  [default: 0]")
@click.option("--kvm", is_flag=True, help="Run a VM under KVM, and not emulated.")
def check(file: Path, within: float, task: int, kvm: bool) -> None:
    """Try on this machine whether a job resumes properly. It needs no pool.

    Exits 0 if it does, 1 if it does not, and 4 if that cannot be told.
    """
    import signal

    import uvloop

    from tidepool.local.check import schedule
    from tidepool.local.check.verdict import Answer

    if within < SHORTEST_SECONDS:
        raise click.UsageError("Give --within at least 1s.")
    job = read_job_file(file)
    if any(map(is_in_pool, (*job.inputs, *job.data, job.container))):
        raise click.UsageError(
            "`check` uses no pool, so fetch the results or remote data that the job reads, and name those."
        )
    if table := job.table():
        job = replace(job.for_row(table.rows[min(task, len(table.rows) - 1)]), array=len(table.rows))
    for problem in lint(job):
        note(f"Warning: {problem}")
    note(f"Checking it for at most {format_duration(within)}.")
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))  # which cleans up
    verdict = uvloop.run(schedule.check(job, task, within, lambda *row: click.echo(fields([row])), kvm))
    click.echo("\n".join(["", *map(printable, verdict.lines)]))
    sys.exit({Answer.RESUMES: 0, Answer.BROKEN: 1, Answer.UNKNOWN: EXIT_UNKNOWN}[verdict.answer])
