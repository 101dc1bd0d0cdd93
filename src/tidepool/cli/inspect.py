"""`tidepool status` and `history`."""

import sys
import time
from itertools import islice

import click
from msgspec.structs import replace

from tidepool.cli.describe import details, history_table, job_table
from tidepool.cli.options import complete_job, connect, json_option, state_option, user_option
from tidepool.cli.text import note, print_json
from tidepool.client import Client, JobState, JobView
from tidepool.model.limits import MAX_PAGE
from tidepool.model.rows import filled_command

ROWS = 50
ROWS_UNDER_AN_ARRAY = 10
WATCH_SECONDS = 1.0
# The order in which an array's jobs deserve a place under its summary.
NOTABLE = (JobState.FAILED, JobState.HELD, JobState.STRANDED, JobState.RESTORING, JobState.RUNNING)


@click.command()
@click.argument("job", required=False, shell_complete=complete_job)
@click.option("--tasks", is_flag=True, help="List the array's jobs.")
@state_option
@click.option("--limit", type=click.IntRange(1), metavar="N", help=f"Default: {ROWS}, or all with --json.")
@click.option("-a", "--all", "everything", is_flag=True, help="List every one.")
@click.option("-w", "--watch", is_flag=True, help="Keep it up to date, until JOB is over.")
@json_option
@user_option
def status(
    job: str | None,
    tasks: bool,
    state: JobState | None,
    limit: int | None,
    everything: bool,
    watch: bool,
    as_json: bool,
    user: str | None,
) -> None:
    """Show where a job is, what is saved and why it waits, or list your jobs."""
    if tasks and job is None:
        raise click.UsageError("--tasks needs an array's id.")
    client = connect(user, endless=watch)
    limit = None if everything else limit or (None if as_json else ROWS)
    while True:
        view = None if job is None else client.status(job)
        if view and not (tasks or state):
            if user and view.command is None:
                view = replace(view, command=filled_command(client.spec(view.id).command, view.row))
            answer = view if as_json else _summary(client, view)
            _show(answer, watch)
        else:
            _show_listing(client, job, state, limit, as_json, watch)
        if not watch or (view and view.is_over):
            return
        time.sleep(WATCH_SECONDS)


@click.command()
@click.argument("job", shell_complete=complete_job)
@json_option
@user_option
def history(job: str, as_json: bool, user: str | None) -> None:
    """Show each instance of a job, or of an array's jobs, and how it ended."""
    client = connect(user)
    is_array = client.status(job).counts is not None
    histories = list(client.histories(job)) if is_array else [client.history(job)]
    if as_json:
        print_json(histories if is_array else histories[0])
    elif any(each.instances for each in histories):
        click.echo(history_table(histories))
    else:
        click.echo(f"{job} has never started.")


def _summary(client: Client, view: JobView) -> str:
    notable: list[JobView] = []
    for state in NOTABLE:
        # Asking for more than there are would search the whole array.
        if wanted := min((view.counts or {}).get(state, 0), ROWS_UNDER_AN_ARRAY - len(notable)):
            notable += islice(client.tasks(view.id, state=state, page=wanted), wanted)
    if not notable:
        return details(view)
    return f"{details(view)}\n\n{job_table(notable)}\nFor every job: tidepool status {view.id} --tasks --all"


def _show_listing(
    client: Client, array: str | None, state: JobState | None, limit: int | None, as_json: bool, watch: bool
) -> None:
    page = min(limit + 1, MAX_PAGE) if limit else MAX_PAGE
    found = client.tasks(array, state=state, page=page) if array else client.jobs(state=state, page=page)
    views = list(islice(found, limit and min(limit, sys.maxsize)))
    if as_json:
        _show(views, watch)
    else:
        _show(job_table(views) if views else f"No {f'{state} ' if state else ''}jobs.", watch)
    if next(found, None):
        note(f"These are the first {limit}. --all lists every one.")


def _show(answer: object, watch: bool) -> None:
    if watch and sys.stdout.isatty():
        click.clear()
    if isinstance(answer, str):
        click.echo(answer)
    else:
        print_json(answer)
