"""`tidepool logs` and `wait`."""

import sys
from collections.abc import Iterable
from itertools import chain

import click

from tidepool.cli import EXIT_FAILED
from tidepool.cli.describe import headline, row_of
from tidepool.cli.options import DURATION, complete_job, connect, json_option, state_option, user_option
from tidepool.cli.text import note, print_json
from tidepool.client import Client, JobState, JobView, Stream, TidepoolError
from tidepool.client.ahead import ahead
from tidepool.client.saves import has_old_work
from tidepool.model.reasons import Reason
from tidepool.model.routes import OutputPart
from tidepool.model.units import counted

EXIT_TIMED_OUT = 124
REFRESH_SECONDS = 10.0  # of an array's counts
NOT_COMMITTED = b"[not committed] "
STUCK = (JobState.HELD, JobState.STRANDED)


@click.command()
@click.argument("job", shell_complete=complete_job)
@click.option("-f", "--follow", is_flag=True, help="Go on until the job is over.")
@click.option("--stderr", is_flag=True, help="Show the job's stderr instead of its stdout.")
@click.option(
    "--live", is_flag=True, help="Add the running instance's latest lines, marked as not committed."
)
@state_option
@user_option
def logs(job: str, follow: bool, stderr: bool, live: bool, state: JobState | None, user: str | None) -> None:
    """Print a job's committed output, byte for byte.

    Output is committed with each saved checkpoint, and at the end. A job that has printed since a save over
    ten minutes old is saved first. For an array, prints each job's in turn.
    """
    client = connect(user, endless=follow)
    stream = Stream.STDERR if stderr else Stream.STDOUT

    def beginning(view: JobView) -> OutputPart | None:
        if view.output.head(stream).length and not (follow and live):
            try:
                return client.output(view.id, stream, 0)
            except TidepoolError as error:
                if not error.next_offset:  # which is named when its turn comes
                    raise
        return None

    if has_old_work(whole := client.status(job)) and not live:
        client.commit_old_output(job, stream)
        whole = client.status(job)
    is_whole, lagging = True, 0
    for view, begun in ahead(beginning, _jobs_of(client, whole, state, to_come=follow)):
        lagging += has_old_work(view) and not (follow or live)
        if view.id != job:
            note(f"==> {view.id} {row_of(view, 200)}".rstrip() + " <==")
        if follow and live:
            is_whole &= _follow_live(client, view.id, stream)
        else:
            is_whole &= _print_output(client, view, stream, begun, follow=follow, live=live)
        if (client.status(view.id) if follow and not view.is_over else view).may_lack_end:
            note(f"Warning: {view.id} may have ended after the backup, and its last output may be lost.")
            is_whole = False
    if lagging and (whole.counts is not None or client.tail(job, stream, offset=_length(whole, stream)).data):
        note(
            f"Only output up to the last save is shown, and for {counted(lagging, 'job')} that is over ten "
            f"minutes old. Use --live, or `tidepool save {job}`."
        )
    if not is_whole:
        sys.exit(EXIT_FAILED)


@click.command()
@click.argument("job", shell_complete=complete_job)
@click.option("--timeout", type=DURATION, help=f"Give up after this long, and exit {EXIT_TIMED_OUT}.")
@click.option(
    "--fail-if-held", is_flag=True, help=f"Exit {EXIT_FAILED} once it, or a job that it waits for, is held."
)
@json_option
def wait(job: str, timeout: float | None, fail_if_held: bool, as_json: bool) -> None:
    """Wait for a job or an array, and exit 0 only if all of it succeeded.

    It outlasts any outage. It says so when a job is held or stranded, and goes on waiting.
    """
    said = ""
    try:
        for view in connect().watch(job, timeout=timeout, refresh=REFRESH_SECONDS, until_held=fail_if_held):
            trouble = "" if fail_if_held and view.has_held_jobs else _trouble(view)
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
        if view.counts and view.has_held_jobs:
            note(f"`tidepool status {view.id}` says why.")
    if fail_if_held and not view.has_held_jobs and (parent := connect().held_before(view)):
        note(f"It waits for {parent.id}, which is held. `tidepool status {parent.id}` says why.")
    if view.state is not JobState.SUCCEEDED:
        sys.exit(EXIT_FAILED)


def _length(view: JobView, stream: Stream) -> int:
    return view.output.head(stream).length


def _jobs_of(client: Client, view: JobView, state: JobState | None, *, to_come: bool) -> Iterable[JobView]:
    """Those that have started, and with `to_come` those that still may."""
    if view.counts is None:
        return [view] if state in (None, view.state) else []
    return client.tasks(view.id, state=state, started=view.is_over or not to_come)


def _trouble(view: JobView) -> str:
    """Why waiting may not be enough. It is empty if nothing is held, stranded or unprotected."""
    if view.reason_code in (Reason.SNAPSHOT_DECLINED, Reason.WAITING_FOR_PROCESSES):
        return f"{view.id}: {view.reason.rstrip('.')}. Still waiting."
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
    if not (end := error.next_offset):
        raise error
    note(f"Warning: {error.message}")
    return end


def _follow_live(client: Client, job: str, stream: Stream) -> bool:
    """Uncommitted lines go to stderr, so that stdout still gets each committed byte once."""
    committed = shown = epoch = 0
    era: int | None = None
    has_all, pause = True, 0.0
    while True:
        try:
            part = client.output(job, stream, committed, wait=pause, era=era)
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
        pause = tail.ask_again_in
        if tail.epoch != epoch:
            epoch, shown, pause = tail.epoch, 0, 0.0
        elif tail.data:
            click.echo(_marked(tail.data), nl=False, err=True)
            shown = tail.offset + len(tail.data)


def _marked(tail: bytes) -> bytes:
    return b"".join(NOT_COMMITTED + line + b"\n" for line in tail.splitlines())
