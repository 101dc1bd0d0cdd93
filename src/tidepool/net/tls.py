"""TLS 1.3 contexts that trust the pool's authority and nothing else."""

import ssl
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

VAULT_MARK = ("tidepool-vault", "http/1.1")
SERVER_MARK = ("tidepool-server", "http/1.1")
PEER_MARK = ("tidepool-peer",)
_NO_CHECK_TIME = 0x200000  # OpenSSL's flag, which Python does not name


class Credentials(Struct, frozen=True):
    """PEM files."""

    authority: Path
    certificate: Path
    key: Path


def server_context(credentials: Credentials, *, members_only: bool = True) -> ssl.SSLContext:
    """A broker passes `members_only=False`, because users and joining nodes have no certificate."""
    context = _member_context(ssl.PROTOCOL_TLS_SERVER, credentials)
    context.verify_mode = ssl.CERT_REQUIRED if members_only else ssl.CERT_OPTIONAL
    context.num_tickets = 0  # nobody resumes a session, and tickets are a fifth of a handshake's cost
    return context


def client_context(credentials: Credentials) -> ssl.SSLContext:
    return _member_context(ssl.PROTOCOL_TLS_CLIENT, credentials)


def vault_context(credentials: Credentials) -> ssl.SSLContext:
    """For a member that will ask only for `/vault` routes. A broker hands it to its vault's process."""
    context = client_context(credentials)
    context.set_alpn_protocols(VAULT_MARK)
    return context


def peer_context(credentials: Credentials) -> ssl.SSLContext:
    """For a host's connection to another, which carries no HTTP."""
    context = client_context(credentials)
    context.set_alpn_protocols(PEER_MARK)
    return context


def visitor_context(authority_pem: str) -> ssl.SSLContext:
    """For a dialler without a certificate: a user, or a node that is joining."""
    context = _context(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(cadata=authority_pem)
    return context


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


def _member_context(protocol: int, credentials: Credentials) -> ssl.SSLContext:
    context = _context(protocol)
    context.load_verify_locations(credentials.authority)
    context.load_cert_chain(credentials.certificate, credentials.key)
    return context


def _context(protocol: int) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.hostname_checks_common_name = False
    if protocol == ssl.PROTOCOL_TLS_CLIENT and ssl.OPENSSL_VERSION_INFO < (3, 5):
        # The curve of the pool's own keys. Some systems prefer P-384, which triples a handshake's cost.
        # Later versions are left to choose, or this would turn off their post-quantum exchange.
        context.set_ecdh_curve("prime256v1")
    return context
