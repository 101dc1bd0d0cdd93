"""An etcd process as a child of the broker, with certificates that only brokers can make."""

import asyncio
import logging
import os
import re
import socket
import subprocess
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from blake3 import blake3
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from tidepool.durable import make_directory, write_file
from tidepool.model.ids import Address
from tidepool.net.addresses import as_ip, join_address, split_address
from tidepool.net.identity import Identity, Role
from tidepool.net.tls import Credentials
from tidepool.node.authority import Authority, new_authority, new_key, public_key_of

OLDEST_ETCD = (3, 4, 23)
NEEDS_ETCD = "A pool of several brokers needs etcd 3.4.23 or newer on each: `sudo apt install etcd-server`."
# Given as variables, because etcd ignores one that its version does not know, where a flag would stop it.
SETTINGS = {
    "HEARTBEAT_INTERVAL": "70",
    "ELECTION_TIMEOUT": "700",
    "PRE_VOTE": "true",
    "STRICT_RECONFIG_CHECK": "false",  # it refuses any change for five seconds after a member returns
    "SNAPSHOT_COUNT": "1000",  # it keeps these and 5,000 more writes in memory
    "MAX_TXN_OPS": "100000",
    "MAX_REQUEST_BYTES": str(10 << 20),
    "QUOTA_BACKEND_BYTES": "-1",  # none, as a member at its quota refuses removals too. See `footprint`.
    "AUTO_COMPACTION_MODE": "periodic",
    "AUTO_COMPACTION_RETENTION": "1m",
    "CLIENT_CERT_AUTH": "true",
    "PEER_CLIENT_CERT_AUTH": "true",
    "UNSUPPORTED_ARCH": "arm64",  # without which 3.4 will not start on one; ignored on any other
    "LOGGER": "zap",
    "LOG_LEVEL": "error",
}
VERSION_SECONDS = 10.0
_CHATTER = (b"environment variable", b"grpc: ")  # printed whatever the log level

log = logging.getLogger(__name__)


class MemberStopped(Exception):
    """The etcd process has exited, or has no reason to go on."""


class MemberHasNoVote(MemberStopped):
    """Its log says that it was removed, or not yet promoted. etcd cannot run either kind alone."""


class EtcdUnfit(MemberStopped):
    """The program is at fault, so nothing is known against the member's files."""


def client_endpoint(broker: Address) -> Address:
    host, port = split_address(broker)
    return join_address(host, port + 1)


def peer_endpoint(broker: Address) -> Address:
    host, port = split_address(broker)
    return join_address(host, port + 2)


def peer_url(broker: Address) -> str:
    return f"https://{peer_endpoint(broker)}"


def broker_at(url: str) -> Address:
    host, port = split_address(url.removeprefix("https://"))
    return join_address(host, port - 2)


def has_etcd() -> bool:
    """Whether it runs here, and is new enough. This starts a process, and blocks."""
    return etcd_version() >= OLDEST_ETCD


def etcd_version() -> tuple[int, ...]:
    """Empty if it is missing, or does not run."""
    try:
        said = subprocess.check_output(["etcd", "--version"], env=_environment({}), timeout=VERSION_SECONDS)
    except (OSError, subprocess.SubprocessError):
        return ()
    found = re.search(rb"Version: (\d+)\.(\d+)\.(\d+)", said)
    return tuple(map(int, found.groups())) if found else ()


def make_credentials(directory: Path, secret: bytes, *hosts: str) -> Credentials:
    """All who know `secret` arrive at the same authority, which is not the one that signs for hosts."""
    seed = blake3(secret, derive_key_context="tidepool etcd authority").digest(31)
    authority_key = (
        ec.derive_private_key(int.from_bytes(seed) + 1, ec.SECP256R1())
        .private_bytes(
            serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )
        .decode()
    )
    authority, _ = new_authority("Tidepool ledger", authority_key)
    key = new_key()
    identity = Identity(Role.BROKER, "member", "ledger")
    certificate = Authority(authority, authority_key).issue(identity, public_key_of(key), hosts)
    make_directory(directory)
    credentials = Credentials(directory / "ca.pem", directory / "member.pem", directory / "member.key")
    write_file(credentials.authority, authority.encode())
    write_file(credentials.certificate, certificate.encode())
    write_file(credentials.key, key.encode())
    return credentials


def listening(listen: Address, advertise: Address) -> dict[str, str]:
    """The settings for the member of a broker with these addresses."""
    host, port = split_address(listen)
    bound = join_address(host if as_ip(host) else socket.gethostbyname(host), port)
    return {
        "LISTEN_CLIENT_URLS": f"https://{client_endpoint(bound)}",
        "LISTEN_PEER_URLS": peer_url(bound),
        "ADVERTISE_CLIENT_URLS": f"https://{client_endpoint(advertise)}",
        "INITIAL_ADVERTISE_PEER_URLS": peer_url(advertise),
    }


@asynccontextmanager
async def running_etcd(
    directory: Path, credentials: Credentials, settings: Mapping[str, str]
) -> AsyncIterator[asyncio.subprocess.Process]:
    """Runs etcd for the length of the block, and ends the block with `MemberStopped` if it exits first."""
    tls = _tls_settings(credentials, await asyncio.to_thread(etcd_version))
    process = await asyncio.create_subprocess_exec(
        *("setpriv", "--pdeathsig", "KILL", "etcd"),
        env=_environment({**tls, "DATA_DIR": str(directory), **settings}),
        stdin=asyncio.subprocess.DEVNULL,
        stderr=asyncio.subprocess.PIPE,
        limit=16 << 20,  # of one line
    )
    exited = asyncio.create_task(_log_until_exit(process))
    scope, inside = asyncio.timeout(None), True
    exited.add_done_callback(lambda _: scope.reschedule(0) if inside else None)
    try:
        async with scope:
            yield process
    except TimeoutError:
        if not scope.expired():
            raise
        raise await exited from None
    finally:
        inside = False
        with suppress(ProcessLookupError):
            process.kill()  # it will never run as this member again, so there is nothing to tidy
        await exited


async def _log_until_exit(process: asyncio.subprocess.Process) -> MemberStopped:
    assert process.stderr is not None
    has_no_vote = is_too_old = False
    async for line in process.stderr:
        has_no_vote |= line.startswith(b"panic: removed all voters")
        is_too_old |= b"is lower than determined cluster version" in line
        if not any(chatter in line for chatter in _CHATTER):
            log.warning("etcd: %s", line.decode(errors="replace").rstrip())
    await process.wait()
    if is_too_old:
        return EtcdUnfit("this etcd is older than the one that wrote the ledger")
    return (MemberHasNoVote if has_no_vote else MemberStopped)(
        f"etcd exited with status {process.returncode}"
    )


def _environment(settings: Mapping[str, str]) -> dict[str, str]:
    variables = {f"ETCD_{name}": value for name, value in {**SETTINGS, **settings}.items()}
    return {"PATH": os.environ["PATH"], **variables}


def _tls_settings(credentials: Credentials, version: tuple[int, ...]) -> dict[str, str]:
    files = {
        "TRUSTED_CA_FILE": credentials.authority,
        "CERT_FILE": credentials.certificate,
        "KEY_FILE": credentials.key,
    }
    settings = {f"{side}{name}": str(path) for side in ("", "PEER_") for name, path in files.items()}
    # The certificate proves membership, and the address that a peer dials from is the kernel's choice.
    # 3.6 renamed this setting, and refuses to be given both names.
    prefix = "" if version >= (3, 6) else "EXPERIMENTAL_"
    return settings | {f"{prefix}PEER_SKIP_CLIENT_SAN_VERIFICATION": "true"}
