"""TLS 1.3 contexts that trust the pool's authority and nothing else."""

import ssl
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar, cast
from weakref import WeakSet

from msgspec import Struct

VAULT_MARK = ("tidepool-vault", "http/1.1")
SERVER_MARK = ("tidepool-server", "http/1.1")
PEER_MARK = ("tidepool-peer",)
_NO_CHECK_TIME = 0x200000  # OpenSSL's flag, which Python does not name
_UNKNOWN_AUTHORITY = (7, 19, 20)  # its errors: a bad signature, an untrusted root, no issuer

C = TypeVar("C", bound=ssl.SSLContext)


class Credentials(Struct, frozen=True):
    """PEM files."""

    authority: Path
    certificate: Path
    key: Path

    @property
    def files(self) -> tuple[Path, ...]:
        return self.authority, self.certificate, self.key


class _Connection(ssl.SSLObject):
    incoming: ssl.MemoryBIO
    on_stranger: Callable[[], None]

    def do_handshake(self) -> None:
        try:
            super().do_handshake()
        except ssl.SSLCertVerificationError:
            self.on_stranger()
            raise


class MemberContext(ssl.SSLContext):
    """OpenSSL cannot forget an authority, so this can hand its work to another context."""

    sslobject_class = _Connection

    def __init__(self, protocol: int) -> None:
        self.present = self
        self.on_stranger: Callable[[], None] = lambda: None  # the other end's certificate was refused
        self._open = WeakSet[_Connection]()

    def wrap_bio(self, incoming: ssl.MemoryBIO, *others: Any, **options: Any) -> ssl.SSLObject:
        line = cast(_Connection, ssl.SSLContext.wrap_bio(self.present, incoming, *others, **options))
        line.incoming, line.on_stranger = incoming, self.on_stranger
        self._open.add(line)
        return line

    def give_way_to(self, heir: "MemberContext") -> None:
        """No connection that is open takes another byte, since a thief may be at its other end."""
        self.present = heir
        for line in self._open:
            line.incoming.write_eof()


def server_context(credentials: Credentials, *, members_only: bool = True) -> MemberContext:
    """Not `members_only` where users, joining nodes or hosts under a former authority call."""
    context = _member_context(ssl.PROTOCOL_TLS_SERVER, credentials)
    context.verify_mode = ssl.CERT_REQUIRED if members_only else ssl.CERT_OPTIONAL
    context.num_tickets = 0  # nobody resumes a session, and tickets are a fifth of a handshake's cost
    return context


def client_context(credentials: Credentials) -> MemberContext:
    return _member_context(ssl.PROTOCOL_TLS_CLIENT, credentials)


def vault_context(credentials: Credentials) -> MemberContext:
    """For a member that will ask only for `/vault` routes. A broker hands it to its vault's process."""
    context = client_context(credentials)
    context.set_alpn_protocols(VAULT_MARK)
    return context


def peer_context(credentials: Credentials) -> MemberContext:
    """For a host's connection to another, which carries no HTTP."""
    context = client_context(credentials)
    context.set_alpn_protocols(PEER_MARK)
    return context


def visitor_context(authority_pem: str) -> ssl.SSLContext:
    """For a dialler without a certificate: a user, or a node that is joining."""
    context = _context(ssl.SSLContext, ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(cadata=authority_pem)
    return context


def unverified_context() -> ssl.SSLContext:
    """Only to fetch what proves itself in another way."""
    context = _context(ssl.SSLContext, ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


def is_of_unknown_authority(error: BaseException | None) -> bool:
    return isinstance(error, ssl.SSLCertVerificationError) and error.verify_code in _UNKNOWN_AUTHORITY


def verify_own(credentials: Credentials) -> None:
    """Shakes hands with itself, in memory. Raises `OSError` if peers would refuse it for anything but age."""
    dialler = client_context(credentials)
    dialler.check_hostname = False
    dialler.verify_flags |= _NO_CHECK_TIME
    there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = dialler.wrap_bio(back, there)
    server = server_context(credentials).wrap_bio(there, back, server_side=True)
    for side in (client, server):
        with suppress(ssl.SSLWantReadError):
            side.do_handshake()
    client.do_handshake()


def _member_context(protocol: int, credentials: Credentials) -> MemberContext:
    context = _context(MemberContext, protocol)
    context.load_verify_locations(credentials.authority)
    context.load_cert_chain(credentials.certificate, credentials.key)
    return context


def _context(kind: type[C], protocol: int) -> C:
    context = kind(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.hostname_checks_common_name = False
    if protocol == ssl.PROTOCOL_TLS_CLIENT and ssl.OPENSSL_VERSION_INFO < (3, 5):
        # The curve of the pool's own keys. Some systems prefer P-384, which triples a handshake's cost.
        # Later versions are left to choose, or this would turn off their post-quantum exchange.
        context.set_ecdh_curve("prime256v1")
    return context
