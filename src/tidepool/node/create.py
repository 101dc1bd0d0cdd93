"""Writes a node's folder. Until the last step it is incomplete, and the same command may be run again."""

import hashlib
import os
import secrets
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path

import msgspec

from tidepool.config.node_file import NodeFile
from tidepool.durable import TEMPORARY_PREFIX, make_directory, write_file
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.model.limits import check_name
from tidepool.net.addresses import is_wildcard, split_address
from tidepool.net.identity import Identity, Role
from tidepool.node.authority import Authority, new_authority, new_key, public_key_of
from tidepool.node.checked_file import write_checked
from tidepool.node.enrolment import EXPIRY_LABEL, LIFETIME, Enrolled
from tidepool.node.folder import Folder, Layout, PoolKeys
from tidepool.node.known_brokers import write_inside_addresses

_SECRET_BYTES = 32
_HIGHEST_BROKER_PORT = 65533  # its ledger member takes the next two


def found_pool(path: Path, name: str, campus: str, settings: NodeFile) -> Folder:
    """Makes a new pool's authority, and the folder of its first broker."""
    if Layout(path).identity.exists():
        raise TidepoolError(Code.CONFLICT, f"{path} already belongs to a node. Choose a new folder.")
    check_name("name", name)
    check_name("campus", campus)
    if name == campus:
        raise TidepoolError(Code.INVALID, "The broker and its campus need different names.")
    address = server_address(Role.BROKER, settings)
    public_key = public_key_of(node_key(path))
    keys = PoolKeys(secrets.token_bytes(_SECRET_BYTES), *new_authority(f"Tidepool {secrets.token_hex(4)}"))
    identity = Identity(Role.BROKER, name, campus)
    enrolled = Enrolled(identity, certify(keys, identity, public_key, address), (), keys)
    return complete(path, settings, keys.authority, enrolled)


def certify(
    keys: PoolKeys,
    identity: Identity,
    public_key: bytes,
    address: Address | None,
    lifetime: timedelta = LIFETIME,
) -> str:
    """Only a broker's certificate names its address, so only a broker can pass for one with curl."""
    hosts = [split_address(address)[0]] if address and identity.role is Role.BROKER else []
    until = datetime.now(UTC).replace(microsecond=0) + lifetime
    certificate = Authority(keys.authority, keys.authority_key).issue(identity, public_key, hosts, until)
    return f"{EXPIRY_LABEL}{until.isoformat()}\n{certificate}"


def fingerprint(public_key: bytes) -> str:
    return hashlib.sha256(public_key).hexdigest()


def server_address(role: Role, settings: NodeFile) -> Address | None:
    """Where others will dial the node. None for a host, which is dialled wherever it connects from."""
    if role is Role.HOST:
        return None
    address = settings.advertise or settings.listen
    if is_wildcard(split_address(address)[0]):
        raise TidepoolError(
            Code.INVALID, f"Others cannot dial {address}. Listen on one IP, or add --advertise HOST:PORT."
        )
    if not all(0 < split_address(given)[1] <= _HIGHEST_BROKER_PORT for given in (address, settings.listen)):
        raise TidepoolError(Code.INVALID, f"A {role} needs a fixed port from 1 to {_HIGHEST_BROKER_PORT}.")
    return address


def node_key(path: Path) -> str:
    """The folder's private key, which is made on first use and never leaves it."""
    layout = Layout(path)
    if not layout.credentials.key.exists():
        make_keys_folder(path)
        write_key(path, new_key())
    return layout.credentials.key.read_text()


def make_keys_folder(path: Path) -> None:
    if not Layout(path).keys.exists() and has_files(path):
        raise TidepoolError(Code.CONFLICT, f"{path} is not empty. Give the node a folder of its own.")
    make_directory(Layout(path).keys)


def write_key(path: Path, key: str) -> None:
    layout = Layout(path)
    make_directory(layout.keys)
    layout.keys.chmod(0o700)
    write_file(layout.credentials.key, key.encode())


def complete(path: Path, settings: NodeFile, authority: str, enrolled: Enrolled) -> Folder:
    layout = Layout(path)
    write_file(layout.credentials.authority, authority.encode(), 0o644)
    write_file(layout.credentials.certificate, enrolled.certificate.encode(), 0o644)
    if enrolled.pool_keys:
        write_checked(layout.pool_keys, enrolled.pool_keys)
    if enrolled.stamp and enrolled.identity.role is Role.HOST:
        write_file(layout.first_stamp, msgspec.json.encode(enrolled.stamp))  # it has a MAC
    write_inside_addresses(layout, enrolled.inside)
    others = tuple(broker for broker in enrolled.brokers if broker != (settings.advertise or settings.listen))
    write_settings(path, msgspec.structs.replace(settings, brokers=others))
    write_checked(layout.identity, enrolled.identity, 0o644)
    layout.spares.keep()
    _leave_to_its_owner(layout)
    return Folder.load(path)


def _leave_to_its_owner(layout: Layout) -> None:
    """Root may repeat the join of a node that runs as another user."""
    if os.geteuid() == 0 and (owner := layout.keys.stat()).st_uid:
        files = layout.credentials
        written = (files.authority, files.certificate, layout.pool_keys, layout.settings, layout.identity)
        for path in (*written, layout.spares.store):
            with suppress(FileNotFoundError):
                os.chown(path, owner.st_uid, owner.st_gid, follow_symlinks=False)


def write_settings(path: Path, settings: NodeFile) -> None:
    write_file(Layout(path).settings, settings.as_toml().encode(), 0o644)


def has_files(path: Path) -> bool:
    return path.exists() and any(
        entry.name != "lost+found" and not entry.name.startswith(TEMPORARY_PREFIX) for entry in path.iterdir()
    )
