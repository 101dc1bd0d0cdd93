"""`tidepool backup`."""

import signal
from collections.abc import Coroutine
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from tidepool.cli.nodes import directory_argument, making, service_option
from tidepool.cli.text import note
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.units import counted, format_size
from tidepool.model.views import Role
from tidepool.node.folder import ADMIN_FILE, Folder, writing_in

if TYPE_CHECKING:
    from tidepool.broker.backup.summary import Summary

_backup = click.argument("place", metavar="BACKUP", type=click.Path(file_okay=False, path_type=Path))


@click.group()
def backup() -> None:
    """Back up the ledger and the vault, and restore them."""
    for each in (signal.SIGTERM, signal.SIGHUP):  # as Ctrl-C, after which root gives its files to the owner
        if signal.getsignal(each) is signal.SIG_DFL:
            signal.signal(each, signal.default_int_handler)


@backup.command()
@directory_argument
@_backup
@click.option(
    "--set-aside",
    metavar="FILE",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="Back up a ledger that this broker has set aside, and not the pool's. Stop the broker first.",
)
def take(directory: Path, place: Path, set_aside: Path | None = None) -> None:
    """Back up the pool of the running broker in DIR.

    BACKUP is a new folder, or an earlier backup to bring up to date. It holds the pool's keys.
    """
    from tidepool.broker.backup.folder import BackupFolder
    from tidepool.broker.backup.set_aside import back_up_set_aside
    from tidepool.broker.backup.take import take_backup
    from tidepool.node.running import locked

    broker, target = Folder.load(directory, Role.BROKER), BackupFolder(place)
    with writing_in(place):
        target.prepare()
    with target.written_as_its_owner(), locked(place, "Another backup"), target.left_to_its_owner():
        if set_aside:
            with locked(directory, "The broker"):
                summary = _run(back_up_set_aside(broker, set_aside, target))
        else:
            summary = _run(take_backup(broker, target))
        click.echo(f"Backed up {_described(summary)}.")
    _fail_if_lacking(summary)


@backup.command()
@_backup
def verify(place: Path) -> None:
    """Check every byte of a backup against its hashes."""
    from tidepool.broker.backup.folder import BackupFolder
    from tidepool.broker.backup.restore import verify_backup

    summary = _run(verify_backup(BackupFolder(place)))
    click.echo(f"It is {'as it was taken' if summary.lost else 'whole'}: {_described(summary)}.")
    _fail_if_lacking(summary)


@backup.command()
@_backup
@directory_argument
@click.option(
    "--salvage",
    metavar="OLD",
    multiple=True,
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="Take unfinished jobs' later output from an old broker's folder. Repeat it for each.",
)
@click.option(
    "--revoke-tokens",
    is_flag=True,
    help="Revoke all users' and join tokens, in case any has leaked.",
)
@service_option
def restore(
    place: Path, directory: Path, salvage: tuple[Path, ...], revoke_tokens: bool, service: bool
) -> None:
    """Make DIR a lone broker's folder from a backup.

    Stop every broker first. What happened after the backup is lost, except saves that hosts give back,
    cancellations and revocations that controllers repeat, and output that you salvage.
    """
    from tidepool.broker.backup.folder import BackupFolder
    from tidepool.broker.backup.restore import restore_backup
    from tidepool.client.deployment import write_admin_file

    with making(Role.BROKER, directory, service):
        summary = _run(
            restore_backup(BackupFolder(place), directory.absolute(), salvage, revokes_tokens=revoke_tokens)
        )
        click.echo(f"Restored {_described(summary)}.")
        broker = Folder.load(directory)
        write_admin_file(broker)
        click.echo(f"The pool's nodes and users will look for it at {broker.address}.")
    click.echo(f"Administer it with the new token: export TIDEPOOL_CONFIG={broker.path / ADMIN_FILE}")
    click.echo(
        "Every other token is revoked. Make new ones with `tidepool token`."
        if revoke_tokens
        else "Administrators' old tokens are now ordinary users'. A revocation that no controller heard of "
        "is undone: repeat it, or restore with --revoke-tokens."
    )
    click.echo(
        "Erase the other brokers' folders. `tidepool brokers` says what the pool waits for, if anything."
    )


@backup.command()
@_backup
@directory_argument
def merge(place: Path, directory: Path) -> None:
    """Bring back the jobs of a broker that was given up and revoked.

    BACKUP is from `take --set-aside` on that broker. DIR is a current broker's folder. Stop it first.
    """
    from tidepool.broker.backup.folder import BackupFolder
    from tidepool.broker.backup.restore import merge_backup
    from tidepool.node.running import locked

    broker = Folder.load(directory, Role.BROKER)
    with locked(directory, "The broker"):
        summary = _run(merge_backup(BackupFolder(place), broker))
    click.echo(f"Read {_described(summary)}. Start {broker.name}, and the pool takes in those that it lost.")


def _run(work: Coroutine[Any, Any, "Summary"]) -> "Summary":
    import uvloop

    try:
        summary = uvloop.run(work)
    except OSError as error:
        raise TidepoolError(
            Code.UNFIT_MACHINE, f"Cannot use {error.filename or 'the disk'}: {error.strerror}."
        ) from None
    for names, what in (
        (summary.lost, "The backup has no sound copy of part of"),
        (summary.with_gaps, "Output has been lacking since an earlier restore in"),
        (summary.unsalvaged, "Could not read all of"),
    ):
        for name in names:
            note(f"Warning: {what} {name}.")
    if jobs := summary.unexported:
        note(
            f"Warning: The backup lacks the checkpoints of {counted(len(jobs), 'failed or cancelled job')}, "
            f"which were still on hosts: {', '.join(jobs[:5])}{' and others' * bool(jobs[5:])}."
        )
    return summary


def _fail_if_lacking(summary: "Summary") -> None:
    if summary.lost:
        raise TidepoolError(
            Code.NOT_FOUND,
            "The backup lacks what the brokers had lost, and has all the rest. Once those jobs are removed, "
            "a backup is whole again.",
        )


def _described(summary: "Summary") -> str:
    return (
        f"{counted(summary.jobs, 'job')} and {format_size(summary.vault_bytes)} of files, as "
        f"{summary.broker} had them at {datetime.fromtimestamp(summary.taken_at, UTC):%Y-%m-%d %H:%M:%S} UTC"
    )
