"""A node's folder.

node.toml      its settings
credentials/   who it is, and where the brokers are. identity.json is written last, and makes it complete.
data/          everything else, which may be wiped
"""

import os
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import msgspec

from tidepool.config.node_file import BrokerSettings, HostSettings, NodeFile
from tidepool.config.reader import read_toml
from tidepool.durable import sync_directory, write_file
from tidepool.model.access import admin_token_of
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.net.addresses import inside_address, is_wildcard, join_address, source_ip, split_address
from tidepool.net.identity import Identity, Role
from tidepool.net.tls import Credentials
from tidepool.node.checked_file import encode_checked, read_checked
from tidepool.node.spares import Spares

ADMIN_FILE = "admin.toml"  # the administrator's client file, in a broker's folder


class Layout:
    """Where things are, whether or not they exist yet."""

    def __init__(self, path: Path) -> None:
        keys = path / "credentials"
        self._path = path
        self._change = keys / "change.json"  # only while keys are being changed
        self.settings = path / "node.toml"
        self.lock = path / "node.lock"
        self.rebooting = path / "rebooting"  # tells the host of a local pool why it is being stopped
        self.data = path / "data"
        self.keys = keys
        self.identity = keys / "identity.json"
        self.credentials = Credentials(keys / "ca.pem", keys / "node.pem", keys / "node.key")
        self.known_brokers = keys / "brokers.txt"  # hosts and controllers only
        self.inside_addresses = keys / "inside.txt"  # likewise
        self.hardware = keys / "hardware.json"  # of the machine on which a host joined
        self.first_stamp = keys / "stamp.json"  # of a host's enrolment
        self.joining = keys / "joining"  # until an unattended join has set up the service too
        self.pool_keys = keys / "pool.json"  # brokers only
        tls = self.credentials.files
        self.spares = Spares(keys / "spares.jsonl", self.settings, (self.identity, self.pool_keys, *tls))

    def change_together(self, files: Mapping[Path, bytes]) -> None:
        """A key and its certificates are of no use apart. After a crash, the next `Folder.load` finishes."""
        named = {str(path.relative_to(self._path)): content for path, content in files.items()}
        write_file(self._change, encode_checked(_Change(named)), owner=self._owner())
        self.finish_change()

    def finish_change(self) -> None:
        try:
            files = read_checked(self._change, _Change).files
        except (FileNotFoundError, NotADirectoryError, PermissionError, ValueError):
            return  # a damaged one leaves the files to their own checks
        with writing_in(self._path):
            for path in (*self.credentials.files, self.pool_keys, self._path / ADMIN_FILE):
                if content := files.get(str(path.relative_to(self._path))):
                    write_file(path, content, 0o644 if path.suffix == ".pem" else 0o600, self._owner())
            self._change.unlink(missing_ok=True)
            sync_directory(self.keys)

    def _owner(self) -> tuple[int, int] | None:
        """Root may act for a node that runs as another user."""
        return ((found := self.keys.stat()).st_uid, found.st_gid) if os.geteuid() == 0 else None


class _Change(msgspec.Struct, frozen=True):
    files: dict[str, bytes]


class FormerKeys(msgspec.Struct, frozen=True):
    secret: bytes
    authority: str
    signature: bytes  # its own, of the next authority


class PoolKeys(msgspec.Struct, frozen=True):
    """What every broker has, and nobody else. Keys and certificates are in PEM."""

    secret: bytes
    authority: str
    authority_key: str
    retired: tuple[str, ...] = ()  # brokers from before a restore, whose ledgers must never be heard of
    restored_at: float = 0.0  # tells those that joined after the backup from those that joined since
    restored_token: str = ""  # that the last restore gave the user admin
    salvaged_to: str = ""  # the broker that a restore gave later output, which others may still lack
    former: tuple[FormerKeys, ...] | msgspec.UnsetType = msgspec.UNSET  # the first first. Read `history`.

    @property
    def history(self) -> tuple[FormerKeys, ...]:
        return self.former or ()

    @property
    def secrets(self) -> tuple[bytes, ...]:
        """The present one first."""
        return self.secret, *(each.secret for each in reversed(self.history))

    def is_of_same_pool(self, other: "PoolKeys") -> bool:
        return self.secrets[-1] == other.secrets[-1]

    def includes(self, other: "PoolKeys") -> bool:
        """Whether these are those keys, or have followed them."""
        return other.secret in self.secrets

    @property
    def admin_token(self) -> str:
        """Derived, so that every broker knows it even when the ledger is empty or lost."""
        return self.restored_token or admin_token_of(self.secret)


@dataclass(frozen=True)
class Folder:
    path: Path
    identity: Identity
    settings: NodeFile

    @classmethod
    def load(cls, path: Path, role: Role | None = None) -> Self:
        """Refuses a folder that is incomplete, or that belongs to a node of another role."""
        path = path.absolute()
        layout = Layout(path)
        layout.finish_change()
        layout.spares.mend()
        try:
            identity = read_checked(layout.identity, Identity)
        except PermissionError:
            raise TidepoolError(
                Code.FORBIDDEN, f"{path} belongs to another user. Run this as them."
            ) from None
        except ValueError:
            raise TidepoolError(
                Code.UNFIT_MACHINE,
                f"{layout.identity} is damaged. Restore credentials/ from a backup, or revoke the node and "
                "join under a new name.",
            ) from None
        except OSError:
            raise TidepoolError(
                Code.NOT_FOUND,
                f"{path} is not a node's folder. Make one with `tidepool {role or 'host'} join`, "
                "or with `tidepool init` for a new pool.",
            ) from None
        if role and identity.role is not role:
            raise TidepoolError(
                Code.INVALID, f"{path} belongs to a {identity.role}. Use `tidepool {identity.role}` with it."
            )
        settings = read_toml(layout.settings, NodeFile)
        if identity.role is Role.HOST and settings.host is None:
            raise TidepoolError(
                Code.INVALID, f"{layout.settings} needs a [host] table with slots, cores, memory and disk."
            )
        return cls(path, identity, settings)

    @property
    def name(self) -> str:
        return self.identity.name

    @property
    def data(self) -> Path:
        return Layout(self.path).data

    @property
    def credentials(self) -> Credentials:
        return Layout(self.path).credentials

    @property
    def listen(self) -> Address:
        return self.settings.listen

    @property
    def address(self) -> Address:
        """Where others reach this broker or controller."""
        return self.settings.advertise or self.settings.listen

    @property
    def local_address(self) -> Address:
        """Where its own machine reaches it. Many NATs do not lead back in from their public address."""
        host, port = split_address(self.listen)
        loopback = "::1" if ":" in host else "127.0.0.1"
        return join_address(loopback, port) if is_wildcard(host) else self.listen

    @property
    def inside_address(self) -> Address | None:
        return inside_address(self.listen, self.settings.advertise)

    def route_to(self, address: Address) -> Address:
        """What this machine dials to reach the node that advertises `address`."""
        return self.local_address if address == self.address else address

    @property
    def source_ip(self) -> str | None:
        return source_ip(self.settings.listen)

    @property
    def brokers(self) -> tuple[Address, ...]:
        """The pool's brokers when this node joined, this one excepted."""
        return self.settings.brokers

    @property
    def admin_addresses(self) -> tuple[Address, ...]:
        """For the client file in a broker's folder, which is used on its machine and on others."""
        return tuple(dict.fromkeys((self.address, self.local_address, *self.brokers)))

    @property
    def host(self) -> HostSettings:
        assert self.settings.host is not None
        return self.settings.host

    @property
    def broker(self) -> BrokerSettings:
        return self.settings.broker or BrokerSettings()

    def pool_keys(self) -> PoolKeys:
        path = Layout(self.path).pool_keys
        try:
            return read_checked(path, PoolKeys)
        except ValueError:
            raise TidepoolError(
                Code.UNFIT_MACHINE,
                f"{path} is damaged. Copy that file from another broker, or run `tidepool backup restore`.",
            ) from None


@contextmanager
def writing_in(directory: Path) -> Iterator[None]:
    """Turns a full disk or a missing permission into a message."""
    try:
        yield
    except OSError as error:
        raise TidepoolError(Code.UNFIT_MACHINE, f"Cannot write in {directory}: {error.strerror}.") from None
