"""`tidepool fetch`."""

from itertools import islice
from pathlib import Path
from typing import Any

import click

from tidepool.cli.describe import headline
from tidepool.cli.options import complete_job, connect, user_option
from tidepool.cli.progress import progress_bar
from tidepool.cli.text import note
from tidepool.client import Client, Code, JobState, JobView, TidepoolError
from tidepool.client.arrays import folders_for
from tidepool.client.inputs import as_text
from tidepool.model.job import FINAL_STATES
from tidepool.model.units import counted

NAMED_JOBS = 5


@click.command()
@click.argument("job", shell_complete=complete_job)
@click.argument("directory", metavar="[DIR]", default=".", type=click.Path(file_okay=False, path_type=Path))
@click.option("--into", metavar="FOLDER", help="Each job's folder, such as 'out/{sample}' or 'out/{task}'.")
@click.option("--only", multiple=True, metavar="GLOB", help="Get only these files or folders.")
@click.option("--overwrite", is_flag=True, help="Replace different files that are in the way.")
@click.option("--checkpoint", is_flag=True, help="Get the files of its latest saved checkpoint instead.")
@click.option(
    "--partial",
    is_flag=True,
    help="Also take the files of jobs that failed or were cut short. They may be torn.",
)
@user_option
def fetch(
    job: str,
    directory: Path,
    checkpoint: bool,
    partial: bool,
    into: str | None,
    user: str | None,
    **options: Any,
) -> None:
    """Download a job's results into DIR (default: here).

    Each job of an array that succeeded gets a folder, DIR/ID.N. A broken download resumes.
    """
    if checkpoint and partial:
        raise click.UsageError("Give --checkpoint or --partial, and not both.")
    client = connect(user)
    whole = client.status(job)
    if into and whole.counts is not None:
        options["into"] = as_text(into)
    elif into:
        directory = folders_for([whole], directory, as_text(into))[job] if "{" in into else directory / into
    if checkpoint:
        _fetch_checkpoints(client, whole, directory, options)
    elif whole.counts is None:
        _fetch_job(client, whole, directory, partial, options)
    else:
        _fetch_array(client, whole, directory, partial, options)


def _fetch_job(
    client: Client, view: JobView, directory: Path, partial: bool, options: dict[str, Any]
) -> None:
    with progress_bar("Downloading") as progress:
        paths = client.fetch(view, directory, partial=partial, progress=progress, **options)
    if view.state is not JobState.SUCCEEDED:
        note(headline(view))
    if view.partial and not partial:
        saved = (
            f"--checkpoint gets what was saved, and `tidepool rerun {view.id} --resume` goes on from there. "
        )
        ways = saved * bool(view.saved_checkpoint) + "--partial gets the files as they were at that instant."
        note(f"{view.id} was cut short, perhaps in the middle of a write. {ways}")
    _report(view, len(paths), directory, options)
    if paths and view.state is not JobState.SUCCEEDED:
        note(f"Warning: {view.id} did not succeed, so any of those files may be torn.")


def _fetch_array(
    client: Client, whole: JobView, directory: Path, partial: bool, options: dict[str, Any]
) -> None:
    counts = whole.counts or {}
    with progress_bar("Downloading") as progress:
        fetched = client.fetch_array(whole.id, directory, partial=partial, progress=progress, **options)
    _report(whole, sum(map(len, fetched.values())), directory, options)
    lacking = []
    if whole.is_over and whole.state is not JobState.SUCCEEDED:
        note(headline(whole))
    if failed := counts.get(JobState.FAILED):
        views = client.tasks(whole.id, state=JobState.FAILED, page=NAMED_JOBS, started=True)
        names = ", ".join(view.id for view in islice(views, NAMED_JOBS)) + ", ..." * (failed > NAMED_JOBS)
        which = f"{counted(failed, 'job')} failed ({names})"
        if partial:
            note(f"Warning: {which}, so any of those files may be torn.")
        else:
            lacking.append(f"{which}. Such jobs' files may be torn, and only --partial fetches them.")
    if unfinished := sum(count for state, count in counts.items() if state not in FINAL_STATES):
        lacking.append(f"{counted(unfinished, 'job')} of {whole.id} had not ended. Fetch again.")
    if lacking:
        raise TidepoolError(Code.CONFLICT, "\n".join(lacking))


def _report(view: JobView, paths: int, directory: Path, options: dict[str, Any]) -> None:
    if options["only"] and not paths:
        raise TidepoolError(Code.NOT_FOUND, f"No result of {view.id} matches {' or '.join(options['only'])}.")
    note(
        f"Fetched {counted(paths, 'result')} into {directory.absolute() / options.get('into', '')}."
        if paths
        else f"{view.id} has no results."
    )


def _fetch_checkpoints(client: Client, whole: JobView, directory: Path, options: dict[str, Any]) -> None:
    views = client.checkpoints(whole.id)
    with progress_bar("Downloading") as progress:
        if whole.counts is None:
            client.fetch_checkpoint(views[0], directory, progress=progress, **options)
            note(f"Fetched checkpoint {views[0].number} of {whole.id} into {directory.absolute()}.")
            return
        fetched = client.fetch_array(whole.id, directory, checkpoints=views, progress=progress, **options)
    if not views:
        raise TidepoolError(Code.CONFLICT, f"No job of {whole.id} has a checkpoint.")
    note(f"Fetched {counted(len(fetched), 'checkpoint')} into {directory.absolute()}.")
    if lacking := [view for view in views if not view.files]:
        first = f"{lacking[0].id}: {lacking[0].reason}"
        raise TidepoolError(
            Code.CONFLICT, f"{counted(len(lacking), 'checkpoint')} could not be fetched. {first}"
        )
