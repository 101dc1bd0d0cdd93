"""`tidepool logs`, `wait` and `fetch`."""

import sys
from collections.abc import Callable, Iterable
from itertools import chain
from pathlib import Path
from typing import TypeVar

import click

from tidepool.cli import EXIT_FAILED
from tidepool.cli.ahead import ahead
from tidepool.cli.describe import headline
from tidepool.cli.options import DURATION, complete_job, connect, json_option
from tidepool.cli.progress import progress_bar
from tidepool.cli.text import note, print_json
from tidepool.client import CheckpointView, Client, Code, JobState, JobView, Stream, TidepoolError
from tidepool.client.progress import Progress
from tidepool.model.job import FINAL_STATES, end_of_loss
from tidepool.model.routes import OutputPart
from tidepool.model.spec import Bundle
from tidepool.model.units import counted

EXIT_TIMED_OUT = 124
LIVE_SECONDS = 0.5
REFRESH_SECONDS = 10.0  # of an array's counts
NOT_COMMITTED = b"[not committed] "
STUCK = (JobState.HELD, JobState.STRANDED)

Task = TypeVar("Task", JobView, CheckpointView)


@click.command()
@click.argument("job", shell_complete=complete_job)
@click.option("-f", "--follow", is_flag=True, help="Go on until the job is over.")
@click.option("--stderr", is_flag=True, help="Show the job's stderr instead of its stdout.")
@click.option(
    "--live", is_flag=True, help="Add the running instance's latest lines, marked as not committed."
)
def logs(job: str, follow: bool, stderr: bool, live: bool) -> None:
    """Print a job's committed output, byte for byte.

    Output is committed with each saved checkpoint, and at the end. For an array, prints each job's in turn.
    """
    client = connect(endless=follow)
    stream = Stream.STDERR if stderr else Stream.STDOUT

    def beginning(view: JobView) -> OutputPart | None:
        if view.output.head(stream).length and not (follow and live):
            try:
                return client.output(view.id, stream, 0)
            except TidepoolError as error:
                if not end_of_loss(error):  # which is named when its turn comes
                    raise
        return None

    is_whole = True
    for view, begun in ahead(beginning, _jobs_of(client, client.status(job), to_come=follow)):
        if view.id != job:
            note(f"==> {view.id} <==")
        if follow and live:
            is_whole &= _follow_live(client, view.id, stream)
        else:
            is_whole &= _print_output(client, view, stream, begun, follow=follow, live=live)
        if (client.status(view.id) if follow and not view.is_over else view).may_lack_end:
            note(
                f"Warning: {view.id} was cancelled after the pool's backup, and its last output may be lost."
            )
            is_whole = False
    if not is_whole:
        sys.exit(EXIT_FAILED)


@click.command()
@click.argument("job", shell_complete=complete_job)
@click.option("--timeout", type=DURATION, help=f"Give up after this long, and exit {EXIT_TIMED_OUT}.")
@json_option
def wait(job: str, timeout: float | None, as_json: bool) -> None:
    """Wait for a job or an array, and exit 0 only if all of it succeeded.

    It outlasts any outage. It says so when a job is held or stranded, and goes on waiting.
    """
    said = ""
    try:
        for view in connect().watch(job, timeout=timeout, refresh=REFRESH_SECONDS):
            trouble = _trouble(view)
            if trouble and trouble != said:
                note(trouble)
            said = trouble
    except TimeoutError as error:
        note(f"Timed out. {error}")
        sys.exit(EXIT_TIMED_OUT)
    if as_json:
        print_json(view)
    else:
        note(headline(view))
    if view.state is not JobState.SUCCEEDED:
        sys.exit(EXIT_FAILED)


@click.command()
@click.argument("job", shell_complete=complete_job)
@click.argument("directory", metavar="[DIR]", default=".", type=click.Path(file_okay=False, path_type=Path))
@click.option("--overwrite", is_flag=True, help="Replace different files that are in the way.")
@click.option("--checkpoint", is_flag=True, help="Get the files of its latest saved checkpoint instead.")
@click.option(
    "--partial", is_flag=True, help="Also take the files of a job that was cut short. They may be torn."
)
def fetch(job: str, directory: Path, overwrite: bool, checkpoint: bool, partial: bool) -> None:
    """Download a job's results into DIR (default: here).

    Each job of an array gets a folder, DIR/ID.N. A broken download resumes.
    """
    if checkpoint and partial:
        raise click.UsageError("Give --checkpoint or --partial, and not both.")
    client = connect()
    whole = client.status(job)
    if checkpoint:
        _fetch_checkpoints(client, whole, directory, overwrite)
        return
    tasks = list(_jobs_of(client, whole))
    unfinished = sum(count for state, count in (whole.counts or {}).items() if state not in FINAL_STATES)
    with progress_bar("Downloading") as progress:
        if whole.counts is None:
            paths = len(
                client.fetch(whole, directory, overwrite=overwrite, partial=partial, progress=progress)
            )
        else:
            paths = _fetch_each(
                [
                    (task, files)
                    for task in tasks
                    if (files := task.results or (task.partial if partial else None))
                ],
                lambda task, into: client.fetch(task, into, overwrite=overwrite, partial=partial),
                directory,
                progress,
            )
    note(
        f"Fetched {counted(paths, 'result')} into {directory.absolute()}."
        if paths
        else f"{job} has no results."
    )
    if cut := [task for task in tasks if task.partial]:
        note(_of_cut_short(job, cut, partial))
    if unfinished:
        raise TidepoolError(
            Code.CONFLICT, f"{counted(unfinished, 'job')} of {job} had not ended. Fetch again."
        )
    if whole.state is not JobState.SUCCEEDED:
        note(headline(whole))


def _of_cut_short(job: str, cut: list[JobView], partial: bool) -> str:
    who = cut[0].id + (f" and {counted(len(cut) - 1, 'other job')} were" if len(cut) > 1 else " was")
    if partial:
        return f"Warning: {who} cut short, so any of those files may be torn."
    saved = f"--checkpoint gets what was saved, and `tidepool rerun {job} --resume` goes on from there. "
    return (
        f"{who} cut short, perhaps in the middle of a write. "
        f"{saved if any(task.saved_checkpoint for task in cut) else ''}"
        "--partial gets the files as they were at that instant."
    )


def _fetch_checkpoints(client: Client, whole: JobView, directory: Path, overwrite: bool) -> None:
    views = client.checkpoints(whole.id)
    with progress_bar("Downloading") as progress:
        if whole.counts is None:
            client.fetch_checkpoint(views[0], directory, overwrite=overwrite, progress=progress)
            note(f"Fetched checkpoint {views[0].number} of {whole.id} into {directory.absolute()}.")
            return
        ready = [(view, view.files) for view in views if view.files]
        _fetch_each(
            ready,
            lambda view, into: client.fetch_checkpoint(view, into, overwrite=overwrite),
            directory,
            progress,
        )
    if not views:
        raise TidepoolError(Code.CONFLICT, f"No job of {whole.id} has a checkpoint.")
    note(f"Fetched {counted(len(ready), 'checkpoint')} into {directory.absolute()}.")
    if lacking := [view for view in views if not view.files]:
        first = f"{lacking[0].id}: {lacking[0].reason}"
        raise TidepoolError(
            Code.CONFLICT, f"{counted(len(lacking), 'checkpoint')} could not be fetched. {first}"
        )


def _fetch_each(
    tasks: list[tuple[Task, Bundle]],
    fetch_one: Callable[[Task, Path], list[str]],
    directory: Path,
    progress: Progress,
) -> int:
    sizes = {task.id: files.size for task, files in tasks}
    for job in sizes:
        if (directory / job).is_symlink():  # an earlier job's result, perhaps
            raise TidepoolError(Code.CONFLICT, f"Remove the link {directory / job}, which is in the way.")
    paths, done, total = 0, 0, sum(sizes.values())
    for task, fetched in ahead(
        lambda task: fetch_one(task, directory / task.id), (task for task, _ in tasks)
    ):
        paths, done = paths + len(fetched), done + sizes[task.id]
        progress(done, total)
    return paths


def _jobs_of(client: Client, view: JobView, *, to_come: bool = False) -> Iterable[JobView]:
    """Those that have started, and with `to_come` those that still may."""
    return [view] if view.counts is None else client.tasks(view.id, started=view.is_over or not to_come)


def _trouble(view: JobView) -> str:
    """Why waiting may not be enough. It is empty if nothing is held or stranded."""
    counts = view.counts or {view.state: 1}
    stuck = [state for state in STUCK if counts.get(state)]
    if not stuck:
        return ""
    if view.counts is None:
        return f"{view.id} is {view.state}: {view.reason.rstrip('.')}. Still waiting."
    states = " and ".join(f"{counts[state]:,} {state}" for state in stuck)
    return f"{view.id} has {states}; `tidepool status {view.id}` says why. Still waiting."


def _print_output(
    client: Client, view: JobView, stream: Stream, first: OutputPart | None, *, follow: bool, live: bool
) -> bool:
    """False if some of it was lost."""
    length, ends_a_line, has_all = 0, True, True
    begun, era = (first.data, first.era) if first else (b"", None)
    is_whole = view.is_over and len(begun) == view.output.head(stream).length
    rest = () if is_whole else client.logs(view.id, stream, offset=len(begun), follow=follow, era=era)
    parts: Iterable[bytes] | None = chain([begun] if begun else [], rest)
    while parts:
        try:
            for data in parts:
                click.echo(data, nl=False)
                length, ends_a_line = length + len(data), data.endswith(b"\n")
            parts = None
        except TidepoolError as error:
            length, has_all = _past_loss(error), False
            parts = client.logs(view.id, stream, offset=length, follow=follow, era=era)
    if live:
        if tail := client.tail(view.id, stream, offset=length).data:
            click.echo((b"" if ends_a_line else b"\n") + _marked(tail), nl=False)
    elif not (length or follow) and view.state is JobState.RUNNING and sys.stderr.isatty():
        note("Nothing is committed yet. --live shows what the running instance has written.")
    return has_all


def _past_loss(error: TidepoolError) -> int:
    """Names lost output, and gives the offset after it. Any other error is raised."""
    if not (end := end_of_loss(error)):
        raise error
    note(f"Warning: {error.message}")
    return end


def _follow_live(client: Client, job: str, stream: Stream) -> bool:
    """Uncommitted lines go to stderr, so that stdout still gets each committed byte once."""
    committed = shown = epoch = 0
    era: int | None = None
    has_all = True
    while True:
        try:
            part = client.output(job, stream, committed, wait=LIVE_SECONDS, era=era)
        except TidepoolError as error:
            committed, has_all = _past_loss(error), False
            continue
        click.echo(part.data, nl=False)
        committed, era = committed + len(part.data), part.era
        if committed < part.length:
            continue
        if part.final:
            return has_all
        tail = client.tail(job, stream, offset=max(shown, committed))
        if tail.epoch != epoch:
            epoch, shown = tail.epoch, 0
        elif tail.data:
            click.echo(_marked(tail.data), nl=False, err=True)
            shown = tail.offset + len(tail.data)


def _marked(tail: bytes) -> bytes:
    return b"".join(NOT_COMMITTED + line + b"\n" for line in tail.splitlines())
