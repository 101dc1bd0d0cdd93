"""The commands that change a job or an array."""

from collections.abc import Callable
from contextlib import suppress
from functools import cache, partial
from typing import Any

import click

from tidepool.cli.options import DURATION, SIZE, Parsed, complete_job, connect, json_option, user_option
from tidepool.cli.text import note, print_json, show_warnings
from tidepool.client.saves import count_ended, count_held
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.units import counted, parse_duration
from tidepool.model.views import Saving

_REFUSALS = (Code.NOT_FOUND, Code.CONFLICT, Code.INVALID)
jobs_argument = click.argument("jobs", nargs=-1, required=True, metavar="JOB...", shell_complete=complete_job)


def _or_none(name: str, parse: Callable[[str], float]) -> Parsed:
    """`none` lifts the limit, which the API writes as 0."""
    return Parsed(name, lambda text: 0 if text.lower() == "none" else parse(text))


def _count(text: str) -> int:
    if not (text.isascii() and text.isdigit() and len(text) < 19 and int(text)):
        raise TidepoolError(Code.INVALID, "Write a number of jobs from 1 up, or none.")
    return int(text)


@click.command()
@jobs_argument
@click.option("--memory", type=SIZE, help="Another memory limit.")
@click.option("--disk", type=SIZE, help="Another disk limit.")
@click.option("--time-limit", type=_or_none("duration", parse_duration), help="Another time limit, or none.")
@click.option("--priority", type=int, metavar="N", help="Higher goes first among your jobs.")
@click.option("--max-running", type=_or_none("n", _count), help="The most of an array at once, or none.")
@user_option
def edit(jobs: tuple[str, ...], user: str | None, **changes: Any) -> None:
    """Change the limits or the turn of jobs or arrays that are not over.

    A running job that no longer fits its host is saved and moved. A held one stays held.
    """
    if all(value is None for value in changes.values()):
        raise click.UsageError("Name what to change, as in --memory 4GB.")
    _apply(partial(connect(user).edit, **changes), jobs, "changed")
    if changes["memory"]:
        note("Java's heap, GOMEMLIMIT and TIDEPOOL_MEMORY stay as they were when a job's command started.")


@click.command()
@jobs_argument
@user_option
def cancel(jobs: tuple[str, ...], user: str | None) -> None:
    """End jobs or arrays for good. Their committed output stays, and for a week their checkpoints."""
    _apply(connect(user).cancel, jobs, "cancelled")


@click.command()
@jobs_argument
@user_option
def save(jobs: tuple[str, ...], user: str | None) -> None:
    """Save running jobs or arrays now, which also commits their output."""
    saved = _begin_saves(jobs, user, then_hold=False)

    def save_one(job: str) -> int:
        if (saving := saved(job)).unsaved:
            raise TidepoolError(Code.CONFLICT, _unsaved(job, saving) + f". See `tidepool status {job}`.")
        return saving.jobs

    _apply(save_one, jobs, "saved")


@click.command()
@jobs_argument
@click.option("--now", is_flag=True, help="Do not wait for a save. Work since the last one is lost.")
@user_option
def hold(jobs: tuple[str, ...], now: bool, user: str | None) -> None:
    """Save jobs or arrays, and stop them until released."""
    if now:
        _apply(partial(connect(user).hold, now=True), jobs, "held")
        return
    saved = _begin_saves(jobs, user, then_hold=True)

    def save_and_hold(job: str) -> int:
        if (saving := saved(job)).unsaved:
            note(f"Warning: {_unsaved(job, saving)}, and went back to the last save.")
        view = connect(user).status(job)
        held, ended = count_held(saving, view), count_ended(saving, view)
        if ended:
            note(f"{job}: {counted(ended, 'job')} ended first.")
        if released := saving.jobs - held - ended:
            note(f"{job}: {counted(released, 'job')} released meanwhile.")
        return held

    _apply(save_and_hold, jobs, "held")


@click.command()
@jobs_argument
@click.option("--memory", type=SIZE, help="A larger memory limit.")
@click.option("--disk", type=SIZE, help="A larger disk limit.")
@click.option("--cores", type=int, metavar="N", help="More cores.")
@click.option("--time-limit", type=DURATION, help="A longer time limit.")
@user_option
def release(jobs: tuple[str, ...], user: str | None, **limits: Any) -> None:
    """Resume held jobs from their saved checkpoints."""
    _apply(partial(connect(user).release, **limits), jobs, "released")


@click.command()
@jobs_argument
@user_option
def remove(jobs: tuple[str, ...], user: str | None) -> None:
    """Delete jobs or arrays that are over, with their output, results and checkpoints."""
    _apply(connect(user).remove, jobs, "removed")


@click.command()
@click.argument("job", shell_complete=complete_job)
@click.option("--resume", is_flag=True, help="Start from the latest saved checkpoint, not from the inputs.")
@click.option(
    "-i", "--input", "--inputs", "inputs", multiple=True, type=click.Path(), help="Add or replace an input."
)
@click.option("--time-limit", type=DURATION, help="The new job's time starts from nothing.")
@click.option("--memory", type=SIZE, help="Another memory limit.")
@click.option("--disk", type=SIZE, help="Another disk limit.")
@click.option("--key", help="The same key gives the same job, however often it is used.")
@json_option
def rerun(job: str, as_json: bool, **options: Any) -> None:
    """Run an array's failed jobs again, and print the new id.

    They start from their inputs and keep their TIDEPOOL_TASK and row. JOB may also be a single job.
    If none has failed, it takes the cancelled ones.

    --resume takes cancelled jobs too, and if there are neither, those that are held or still running.
    """
    show_warnings()
    client = connect()
    new = client.rerun(job, **options)
    with suppress(TidepoolError):  # the old job may be gone, and a remark must not cost the new id
        if options["resume"] and not (old := client.status(job)).is_over and old.counts is None:
            advice = f"If {new} is to replace it, run `tidepool cancel {job}`"
            note(f"{job} is still {old.state}. {advice}, which drops its work since that save.")
    if as_json:
        print_json({"id": new})
    else:
        click.echo(new)


def _begin_saves(jobs: tuple[str, ...], user: str | None, *, then_hold: bool) -> Callable[[str], Saving]:
    """All are asked for before any is waited for."""
    begin = cache(partial(connect(user).begin_save, then_hold=then_hold))
    for job in jobs:
        try:
            begin(job)
        except TidepoolError as error:
            if error.code not in _REFUSALS:  # which come again in their turn
                raise
    return lambda job: begin(job)()


def _unsaved(job: str, saving: Saving) -> str:
    return f"{job}: {counted(saving.unsaved, 'job')} could not be saved"


def _apply(change: Callable[[str], int], jobs: tuple[str, ...], done: str) -> None:
    """One job's refusal does not spare the others."""
    refusals = []
    for job in jobs:
        try:
            count = change(job)
        except TidepoolError as error:
            if error.code not in _REFUSALS:
                raise
            refusals.append(error)
        else:
            note(f"{job}: {counted(count, 'job')} {done}." if count else f"{job}: nothing left to be {done}.")
    if refusals:
        raise TidepoolError(refusals[0].code, "\n".join(error.message for error in refusals))
