"""A backup's folder.

format     the version of all this
pool       a BLAKE3 hash, then the `Backup` in msgpack and zstd; replacing it is the commit point
vault/     as a broker's, with at least what that ledger refers to
encrypted  only in version 2: a hash of the key. `pool` is then encrypted, and vault/ is as in encryption.py.
restored   the ledger's sequence after the last restore, so that no node's stamp halts the next one
"""

import os
import stat
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from pathlib import Path

import msgspec
import zstandard
from blake3 import blake3

from tidepool.broker.backup.encryption import Cipher, EncryptedDisk
from tidepool.broker.ledger.interface import Record
from tidepool.broker.vault.disk import Disk
from tidepool.durable import make_directory, open_versioned_directory, read_version, write_file
from tidepool.linux import making_files_as, sync_file_system
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.formats import Format
from tidepool.model.job import SEQUENCES_PER_ERA
from tidepool.net.identity import Identity
from tidepool.node.create import has_files
from tidepool.node.folder import PoolKeys

_HASH_BYTES = 32
_ENTRIES = ("encrypted", "format", "format.again", "node.lock", "pool", "restored", "vault")


class DamagedBackup(TidepoolError):
    """Its ledger does not match its hash, so nothing can be restored from it."""


class HasMore(TidepoolError):
    """The earlier backup may have something that a new one would lack, so it is not brought up to date."""

    def __init__(self, message: str) -> None:
        super().__init__(Code.CONFLICT, message)


def key_is_lost(sign: str) -> TidepoolError:
    return TidepoolError(
        Code.CONFLICT,
        f"No backup was taken. {sign}, and this broker's ledger has no key. See `tidepool brokers`. After a "
        "restore, run `tidepool backup encrypt` again.",
    )


class Backup(msgspec.Struct, frozen=True):
    taken_at: float
    records: list[Record]
    broker: Identity
    settings: str  # its node.toml
    key: str
    certificate: str
    pool_keys: PoolKeys
    # NAMESPACE/BLOB, of those that no broker had. Earlier releases kept no list.
    lacking: frozenset[str] | None = None
    has_only_partial: bool = False  # earlier ones left out `Inventory.only_partial`


@contextmanager
def given_back(folder: Path, names: Iterable[str], like: Path) -> Iterator[None]:
    """Even reading a vault mends it. What root writes under those names goes to the owner of `like`."""
    owner = like.stat() if os.geteuid() == 0 and like.exists() else None
    try:
        yield
    finally:
        if owner and owner.st_uid:
            tops = [folder.resolve() / name for name in names]
            links = Counter((found.st_dev, found.st_ino) for found, _, _ in _entries(tops))
            for found, name, parent in _entries(tops):
                # A file that has a name elsewhere may be anything.
                is_inside = stat.S_ISDIR(found.st_mode) or links[found.st_dev, found.st_ino] == found.st_nlink
                if found.st_uid == 0 and is_inside:
                    with suppress(OSError):  # it may be read-only
                        os.chown(name, owner.st_uid, owner.st_gid, dir_fd=parent, follow_symlinks=False)


def _entries(tops: list[Path]) -> Iterator[tuple[os.stat_result, Path | str, int | None]]:
    """Those that exist, and all under them on the same mount, each with its name and its open folder."""
    for top in tops:
        with suppress(OSError):  # only a folder can be walked
            yield (status := top.lstat()), top, None
            for _, folders, files, parent in os.fwalk(top):
                found = {name: os.lstat(name, dir_fd=parent) for name in (*folders, *files)}
                folders[:] = (name for name in folders if found[name].st_dev == status.st_dev)
                yield from ((found[name], name, parent) for name in (*folders, *files))


class BackupFolder:
    def __init__(self, path: Path, reserve: int = 0, key: bytes | None = None) -> None:
        self.path = path
        self._cipher = Cipher(key) if key else None
        self.reserve = reserve  # bytes of its disk that taking it must leave free
        self.vault = path / "vault"
        self._format = path / "format"
        self._pool = path / "pool"
        self._encrypted = path / "encrypted"
        self._restored = path / "restored"

    def disk(self) -> Disk:
        if self._cipher and self.is_encrypted:
            return EncryptedDisk(self.vault, self.reserve, self._cipher)
        return Disk(self.vault, self.reserve)

    @property
    def is_encrypted(self) -> bool:
        return self._encrypted.exists() or (self.vault / "encrypted").exists()

    def prepare(self) -> None:
        if not self._format.exists():
            if has_files(self.path) and not self.is_encrypted:
                raise TidepoolError(
                    Code.CONFLICT, f"{self.path} is not empty, and not a backup. Name a new folder."
                )
            make_directory(self.path)
            self.path.chmod(0o700)
            if self._cipher:
                write_file(self._encrypted, self._cipher.name("key").encode())
        elif os.geteuid() == 0 and self.vault.is_symlink() and self.is_complete and self._pool.stat().st_uid:
            raise TidepoolError(  # it is not safe for root to give away what is behind a link
                Code.CONFLICT, f"{self.vault} is a link. Run this as the backup's owner, and not as root."
            )
        if self.is_encrypted and not self._cipher:
            raise key_is_lost(f"{self.path} is encrypted")
        if self.is_encrypted != bool(self._cipher) or self._is_under_another_key():
            raise HasMore(f"{self.path} is not encrypted as the pool's backups now are. Name a new folder.")
        open_versioned_directory(self.path, self._kind)

    @property
    def _kind(self) -> Format:
        return Format.ENCRYPTED_BACKUP if self.is_encrypted else Format.BACKUP

    def _is_under_another_key(self) -> bool:
        """The note of the key may be what is damaged, so the ledger has the last word."""
        if not self._cipher:
            return False
        with suppress(OSError):
            if self._encrypted.read_bytes() == self._cipher.name("key").encode():
                return False
        return not (self.is_complete and self._cipher.decrypt(self._pool.read_bytes()[_HASH_BYTES:]))

    def left_to_its_owner(self) -> AbstractContextManager[None]:
        """Who can read the pool's keys already, unlike one who owns only the folder."""
        return given_back(self.path, _ENTRIES if self._is_anothers() else (), self._pool)

    def written_as_its_owner(self) -> AbstractContextManager[None]:
        """So that a kill leaves nothing to give back. Write nowhere else meanwhile."""
        if not self._is_anothers():
            return nullcontext()
        return making_files_as((owner := self._pool.stat()).st_uid, owner.st_gid)

    def _is_anothers(self) -> bool:
        """Whether root is at work on an ordinary user's backup."""
        with suppress(TidepoolError, OSError):  # the command reports it, when it reads
            return os.geteuid() == 0 and self._pool.stat().st_uid != 0 and bool(self.read())
        return False

    @property
    def has_ledger(self) -> bool:
        return self._pool.exists()

    @property
    def is_complete(self) -> bool:
        return self._format.exists() and self.has_ledger

    def read(self) -> Backup:
        if not self.is_complete:
            raise TidepoolError(
                Code.NOT_FOUND, f"{self.path} holds no finished backup. Take one with `tidepool backup take`."
            )
        read_version(self.path, self._kind)
        content = self._pool.read_bytes()
        if blake3(content[_HASH_BYTES:]).digest() != content[:_HASH_BYTES]:
            raise DamagedBackup(Code.INVALID, f"{self._pool} is damaged. Use another backup.")
        packed: bytes | None = content[_HASH_BYTES:]
        if packed and self.is_encrypted:
            packed = self._cipher.decrypt(packed) if self._cipher else None
        if not packed:
            fault = "under another key" if self._cipher else "so it needs a key"
            raise TidepoolError(
                Code.FORBIDDEN,
                f"{self.path} is encrypted, {fault}. Give --key the file from `tidepool backup encrypt`.",
            )
        return msgspec.msgpack.decode(zstandard.decompress(packed), type=Backup)

    def commit(self, backup: Backup) -> None:
        packed = zstandard.compress(msgspec.msgpack.encode(backup))
        if self._cipher:
            sync_file_system(self.vault)
            packed = self._cipher.encrypt(packed)
        write_file(self._pool, blake3(packed).digest() + packed)

    def discard_ledger(self) -> None:
        """The next backup keeps the files, which it verifies."""
        self._pool.unlink()

    def restored_sequence(self) -> int:
        """If it is damaged, a node's stamp halts the restored pool, as after a read-only backup."""
        with suppress(FileNotFoundError, ValueError):
            sequence = int(self._restored.read_text())
            return 0 if sequence % SEQUENCES_PER_ERA else sequence
        return 0

    def note_restored(self, sequence: int) -> None:
        with suppress(OSError), self.written_as_its_owner():  # a backup may well be read-only
            write_file(self._restored, b"%d\n" % sequence, 0o644)  # root may write it, and its owner read it
