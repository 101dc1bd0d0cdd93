"""Finds the pool's web page."""

import hashlib
import socket

from tidepool.client.config import ClientConfig
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.net.addresses import split_address
from tidepool.net.identity import Role, tls_name
from tidepool.net.tls import visitor_context

HANDSHAKE_SECONDS = 5.0


def page_address(broker: Address) -> str:
    return f"https://{broker}/"


def find_page(config: ClientConfig) -> tuple[str, str]:
    """The page's address at the first broker that answers, and its verified certificate's fingerprint."""
    failures = []
    for broker in config.brokers:
        try:
            return page_address(broker), _fingerprint(broker, config.ca)
        except (OSError, ValueError) as error:
            failures.append(f"{broker}: {error}")
    raise TidepoolError(
        Code.UNAVAILABLE, f"No broker of your pool answers ({'; '.join(failures)}). Check your client file."
    )


def _fingerprint(broker: Address, authority: str) -> str:
    with (
        socket.create_connection(split_address(broker), HANDSHAKE_SECONDS) as plain,
        visitor_context(authority).wrap_socket(plain, server_hostname=tls_name(Role.BROKER)) as secured,
    ):
        return hashlib.sha256(secured.getpeercert(binary_form=True) or b"").hexdigest()
