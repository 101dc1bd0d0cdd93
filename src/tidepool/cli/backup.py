"""`tidepool backup`."""

import re
import secrets
import signal
from collections.abc import Coroutine
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from tidepool.cli.nodes import directory_argument, making, service_option
from tidepool.cli.options import connect
from tidepool.cli.text import note
from tidepool.durable import write_file
from tidepool.model.access import BACKUP_KEY_BYTES
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.units import counted, format_size
from tidepool.model.views import Role
from tidepool.node.folder import ADMIN_FILE, Folder, writing_in

if TYPE_CHECKING:
    from tidepool.broker.backup.folder import BackupFolder
    from tidepool.broker.backup.summary import Summary

_backup = click.argument("place", metavar="BACKUP", type=click.Path(file_okay=False, path_type=Path))
_key = click.option(
    "--key",
    metavar="FILE",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    callback=lambda _context, _option, file: file and _read_key(file),
    help="Of an encrypted backup.",
)
_KEY_PREFIX = "tidepool-backup-key-"


def _read_key(file: Path) -> bytes:
    """Only its ASCII matters, which PowerShell writes as UTF-16."""
    text = file.read_bytes().replace(b"\0", b"").decode("latin-1").lower()
    found = set(re.findall(rf"{_KEY_PREFIX}([0-9a-f]{{64}})\b", text))
    if len(found) > 1:
        raise TidepoolError(Code.INVALID, f"{file} has several keys. Give a file with only one.")
    if not found:
        raise TidepoolError(Code.INVALID, f"{file} has no key: one line of {_KEY_PREFIX} and 64 characters.")
    return bytes.fromhex(found.pop())


@click.group()
def backup() -> None:
    """Back up the ledger and the vault, and restore them."""
    for each in (signal.SIGTERM, signal.SIGHUP):  # as Ctrl-C, after which root gives its files to the owner
        if signal.getsignal(each) is signal.SIG_DFL:
            signal.signal(each, signal.default_int_handler)


@backup.command()
@click.argument("file", type=click.Path(dir_okay=False, path_type=Path))
@click.option(
    "--replace", is_flag=True, help="Change to another FILE. Earlier backups still need the old one."
)
def encrypt(file: Path, replace: bool) -> None:
    """Have every broker encrypt its backups, under the key in FILE, which is made if it is missing.

    Keep FILE apart from the backups and the brokers. No backup can be restored without it.
    """
    admin = connect().admin
    if is_new := not file.exists():  # first, so that the pool never has a key that nobody else does
        with writing_in(file.parent):
            write_file(file, f"{_KEY_PREFIX}{secrets.token_hex(BACKUP_KEY_BYTES)}\n".encode())
    try:
        admin.set_backup_key(_read_key(file), replace=replace)
    except TidepoolError as error:
        if is_new and error.code in (Code.CONFLICT, Code.FORBIDDEN):
            file.unlink()  # or it might be kept in place of the real one
        raise
    click.echo(
        f"Backups are now encrypted under the key in {file}. Keep that safe, and elsewhere. Once there is a "
        "new backup, erase the earlier ones."
    )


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
    _take(Folder.load(directory, Role.BROKER), place, set_aside)


@backup.command()
@directory_argument
@click.argument("backups", metavar="FOLDER", type=click.Path(exists=True, file_okay=False, path_type=Path))
def rotate(directory: Path, backups: Path) -> None:
    """Keep FOLDER/latest up to date, as the timer does.

    If that has something which the pool has lost, it becomes FOLDER/previous, and a new one is taken.
    """
    from tidepool.broker.backup.folder import BackupFolder, DamagedBackup, HasMore
    from tidepool.broker.backup.rotation import (
        LATEST,
        PREVIOUS,
        discard_unfinished,
        make_way,
        move_up,
        reserve_for,
    )
    from tidepool.broker.backup.take import keeps_the_ledger
    from tidepool.node.running import locked

    broker = Folder.load(directory, Role.BROKER)
    if not keeps_the_ledger(broker):
        click.echo("The pool's first broker takes the backups, until there are three.")
        return
    with writing_in(backups), locked(backups, "Another backup"):
        reserve = reserve_for(backups, broker.data)
        move_up(backups)
        try:
            _take(broker, place := backups / LATEST, reserve=reserve)
            return
        except HasMore:
            place = make_way(backups)
        except DamagedBackup:
            note(f"Warning: The last backup was damaged, and is taken again. Check the disk of {backups}.")
            BackupFolder(place).discard_ledger()
        try:
            _take(broker, place, reserve=reserve)
        finally:  # one that lacks a damaged file is whole, though the command fails
            discard_unfinished(backups)
            if move_up(backups):
                note(f"The last backup cannot be brought up to date. It is kept as {backups / PREVIOUS}.")


def _take(broker: Folder, place: Path, set_aside: Path | None = None, reserve: int = 0) -> None:
    import uvloop

    from tidepool.broker.backup.folder import BackupFolder
    from tidepool.broker.backup.set_aside import back_up_set_aside, ledger_set_aside
    from tidepool.broker.backup.take import key_for, read_ledger, take_backup
    from tidepool.broker.core.accounts.backup_key import backup_key_in
    from tidepool.broker.last_backup import note_backup
    from tidepool.node.running import locked

    records = ledger_set_aside(set_aside) if set_aside else uvloop.run(read_ledger(broker))
    target = BackupFolder(place, reserve, backup_key_in(records) if set_aside else key_for(broker, records))
    with writing_in(place):
        target.prepare()
    with target.written_as_its_owner(), locked(place, "Another backup"), target.left_to_its_owner():
        if set_aside:
            with locked(broker.path, "The broker"):
                summary = _run(back_up_set_aside(broker, set_aside, target))
        else:
            summary = _run(take_backup(broker, target))
        click.echo(f"Backed up {_described(summary)}{', encrypted' * target.is_encrypted}.")
    if not set_aside:
        note_backup(broker.data, place, summary.taken_at)
    _fail_if_lacking(summary)


@backup.command()
@_backup
@_key
def verify(place: Path, key: bytes | None = None) -> None:
    """Check every byte of a backup against its hashes."""
    from tidepool.broker.backup.folder import BackupFolder
    from tidepool.broker.backup.restore import verify_backup

    summary = _run(verify_backup(BackupFolder(place, key=key)))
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
    help="An old broker's folder that is not beside DIR. Repeat it for each.",
)
@click.option("--backup-only", is_flag=True, help="Go back to the backup, and read no old broker's folder.")
@click.option(
    "--revoke-tokens",
    is_flag=True,
    help="Revoke all users' and join tokens, in case any has leaked.",
)
@_key
@service_option
def restore(
    place: Path,
    directory: Path,
    salvage: tuple[Path, ...],
    backup_only: bool,
    revoke_tokens: bool,
    service: bool,
    key: bytes | None = None,
) -> None:
    """Make DIR a lone broker's folder from a backup.

    Stop every broker first. It goes on to the latest ledger and files in the pool's old brokers' folders:
    DIR itself, which is moved aside, those beside it, and those that you name.
    """
    from tidepool.broker.backup.folder import BackupFolder
    from tidepool.broker.backup.restore import restore_backup
    from tidepool.client.deployment import write_admin_file

    if backup_only and salvage:
        raise click.UsageError("--backup-only reads no folder, so leave out --salvage.")
    source, directory = BackupFolder(place, key=key), directory.absolute()
    with making(Role.BROKER, directory, service):
        olds = _old_folders(source, directory, salvage, backup_only)
        summary = _run(restore_backup(source, directory, olds, revokes_tokens=revoke_tokens))
        click.echo(f"Restored {_reached(summary)}.")
        broker = Folder.load(directory)
        write_admin_file(broker)
        click.echo(f"The pool's nodes and users will look for it at {broker.address}.")
    click.echo(f"Administer it with the new token: export TIDEPOOL_CONFIG={broker.path / ADMIN_FILE}")
    click.echo(
        "Every other token is revoked. Make new ones with `tidepool token`."
        if revoke_tokens
        else "Administrators' old tokens are now ordinary users'."
    )
    if summary.suspends_tokens:
        click.echo(
            "No old ledger was read, so a revocation may be lost, and older tokens are suspended. Run "
            "`tidepool brokers` with each administrator's old client file. If you lack one, repeat your "
            f"recent revocations, and run `tidepool broker recover {directory}`."
        )
    click.echo(
        "Start no old broker's folder, and erase none until the pool is well and has a new backup. "
        "`tidepool brokers` says what it waits for, if anything."
    )


@backup.command()
@_backup
@directory_argument
@_key
def merge(place: Path, directory: Path, key: bytes | None = None) -> None:
    """Bring back the jobs of a broker that was given up and revoked.

    BACKUP is from `take --set-aside` on that broker. DIR is a current broker's folder. Stop it first.
    """
    from tidepool.broker.backup.folder import BackupFolder
    from tidepool.broker.backup.restore import merge_backup
    from tidepool.node.running import locked

    broker = Folder.load(directory, Role.BROKER)
    with locked(directory, "The broker"):
        summary = _run(merge_backup(BackupFolder(place, key=key), broker))
    click.echo(f"Read {_described(summary)}. Start {broker.name}, and the pool takes in those that it lost.")


def _old_folders(
    source: "BackupFolder", directory: Path, named: tuple[Path, ...], reads_none: bool
) -> list[Path]:
    """The old brokers' folders to read, once any that is in `directory` has been moved aside."""
    import uvloop

    from tidepool.broker.backup.old_folders import folders_near, may_be_moved, move_aside, require_tools
    from tidepool.broker.backup.restore import require_stopped

    taken, real = source.read(), directory.resolve()
    if not reads_none:
        require_tools([*folders_near(directory, taken), *named])
    if may_be_moved(directory, taken):
        for each in (source.path, *named):
            if real in each.resolve().parents:
                raise TidepoolError(Code.INVALID, f"{each} is inside {directory}. Move it elsewhere first.")
        uvloop.run(require_stopped(taken.records))
        named = tuple(each.absolute() for each in named if each.resolve() != real)
        click.echo(f"Moved the old folder to {move_aside(directory)}.")
    found = {each.resolve(): each for each in (*folders_near(directory, taken), *named)}
    return [] if reads_none else list(found.values())


def _reached(summary: "Summary") -> str:
    if not summary.rolled_from:
        return f"{_described(summary)}. No later ledger was read, so it has reached that moment"
    return (
        f"{counted(summary.jobs, 'job')} and {format_size(summary.vault_bytes)} of files. It has gone on "
        f"from the backup to the last write in {' and '.join(map(str, summary.rolled_from))}, and so has "
        f"reached {_moment(summary.taken_at)} or later"
    )


def _moment(at: float) -> str:
    return f"{datetime.fromtimestamp(at, UTC):%Y-%m-%d %H:%M:%S} UTC"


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
    for warning in summary.warnings:
        note(f"Warning: {warning}")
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
        f"{summary.broker} had them at {_moment(summary.taken_at)}"
    )
