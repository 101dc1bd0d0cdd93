"""Finds the old brokers' folders that a restore reads, and clears the place of the new one."""

import errno
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import count
from math import inf
from pathlib import Path

from tidepool.broker.backup.folder import Backup, given_back
from tidepool.broker.ledger.interface import LedgerDamaged
from tidepool.broker.replication.process import OLDEST_ETCD, has_etcd
from tidepool.broker.replication.storage import needs_etcd
from tidepool.broker.vault.disk import Disk
from tidepool.durable import TEMPORARY_PREFIX, sync_directory
from tidepool.model.errors import Code, TidepoolError
from tidepool.node.checked_file import read_checked
from tidepool.node.folder import Layout, PoolKeys

UNREADABLE = (TidepoolError, LedgerDamaged, OSError)
_INSIDE = "old-"  # a mount point cannot be renamed, so what it holds is moved into it
_NOT_DAMAGE = (errno.EACCES, errno.EPERM, errno.ENOSPC, errno.EDQUOT, errno.EMFILE, errno.ENOMEM)


class _CannotRead(TidepoolError):
    pass


def cannot_read(folder: Path, why: str) -> TidepoolError:
    return _CannotRead(
        Code.UNFIT_MACHINE,
        f"Nothing is restored, since {folder} may be sound and cannot be read here: {why}. Then restore "
        "again. To go on without its jobs, move it elsewhere.",
    )


def stop_unless_damage(folder: Path, error: Exception) -> None:
    """Going on would drop what is still on that disk."""
    if isinstance(error, _CannotRead):
        raise error
    if isinstance(error, OSError) and error.errno in _NOT_DAMAGE:
        raise cannot_read(folder, str(error))
    if isinstance(error, TidepoolError) and error.code is Code.UNKNOWN_FORMAT:
        raise cannot_read(folder, "a later Tidepool wrote it. Install that")


def require_tools(folders: Sequence[Path]) -> None:
    if (folder := next((each for each in folders if needs_etcd(Layout(each).data)), None)) and not has_etcd():
        version = ".".join(map(str, OLDEST_ETCD))
        raise cannot_read(folder, f"it needs etcd {version} or newer. Run `sudo apt install etcd-server`")


def has_vault(folder: Path) -> bool:
    return (Layout(folder).data / "vault").is_dir()


def is_a_brokers(folder: Path) -> bool:
    return has_vault(folder) or (Layout(folder).data / "ledger").is_dir()


def folders_near(path: Path, backup: Backup) -> list[Path]:
    """The brokers' folders beside `path`, or moved aside from it, but for those of other pools.

    One whose keys are lost is among them, since its ledger shows whose it is.
    """
    parents, found = {path.parent, path.resolve().parent}, []
    for folder in sorted({*(each for parent in parents for each in parent.glob("*")), *_moved_inside(path)}):
        with suppress(OSError):
            if is_a_brokers(folder) and (_keys_in(folder) or backup.pool_keys).is_of_same_pool(
                backup.pool_keys
            ):
                found.append(folder)
    return found


def latest_keys(folders: Sequence[Path], backup: Backup) -> PoolKeys:
    """The other nodes trust only the pool's last key, and the backup's may be a thief's."""
    later = (keys for keys in map(_keys_in, folders) if keys and keys.includes(backup.pool_keys))
    return max((backup.pool_keys, *later), key=lambda keys: len(keys.history))


def was_restored_beside(folder: Path, backup: Backup) -> bool:
    """Whether the backup's pool was still running after that folder had been restored."""
    return backup.pool_keys.restored_at < restored_at(folder) < backup.taken_at


def restored_at(folder: Path) -> float:
    """Infinite if its keys are lost."""
    return keys.restored_at if (keys := _keys_in(folder)) else inf


def in_the_way(path: Path) -> list[Path]:
    """What keeps `path` from being a new node's folder."""
    kept = _moved_inside(path)
    return [
        entry
        for entry in (path.iterdir() if path.exists() else ())
        if entry not in kept and entry.name != "lost+found" and not entry.name.startswith(TEMPORARY_PREFIX)
    ]


def may_be_moved(path: Path, backup: Backup) -> bool:
    """Whether it is what remains of one of the pool's brokers, or of a restore that was cut short."""
    if keys := _keys_in(path):
        return keys.is_of_same_pool(backup.pool_keys)
    return is_a_brokers(path) or _is_begun(path, backup)


def move_aside(path: Path) -> Path:
    """Leaves a link or a mount at `path` as it is, so that the new folder is on the same disk."""
    real = path.resolve()
    prefix = f"{real}/{_INSIDE}" if real.is_mount() else f"{real}.old-"
    aside = next(name for number in count(1) if not (name := Path(f"{prefix}{number}")).exists())
    if real.is_mount():
        # The keys go last, so that a move that is cut short can be repeated.
        entries = sorted(in_the_way(real), key=lambda entry: entry == Layout(real).keys)
        aside.mkdir()
        for entry in entries:
            entry.rename(aside / entry.name)
        sync_directory(aside)
    else:
        real.rename(aside)
        if path.is_symlink():
            real.mkdir()
    sync_directory(aside.parent)
    return aside


def readable_vaults(folders: Sequence[Path], warnings: list[str]) -> list[Path]:
    readable = []
    for folder in filter(has_vault, folders):
        try:
            with opened_vault(folder) as vault:
                list(vault.namespaces())
        except UNREADABLE as error:
            stop_unless_damage(folder, error)
            warnings.append(f"The vault in {folder} cannot be read: {error}")
        else:
            readable.append(folder)
    return readable


@contextmanager
def opened_vault(folder: Path) -> Iterator[Disk]:
    """Whatever opening it makes is left to the folder's owner."""
    path = Layout(folder).data / "vault"
    with given_back(path.resolve().parent, [path.resolve().name], path / "users"):
        yield Disk(path)


def _moved_inside(path: Path) -> list[Path]:
    return list(path.glob(f"{_INSIDE}[0-9]*")) if path.resolve().is_mount() else []


def _keys_in(folder: Path) -> PoolKeys | None:
    with suppress(OSError, ValueError):
        return read_checked(Layout(folder).pool_keys, PoolKeys)
    return None


def _is_begun(folder: Path, backup: Backup) -> bool:
    """Whether it has the backup's own key, or only the place for it, which a restore makes first."""
    layout = Layout(folder)
    if not layout.credentials.key.exists():
        return in_the_way(folder) == [layout.keys] and not in_the_way(layout.keys)
    return layout.credentials.key.read_bytes() == backup.key.encode()
