"""Reaches a broker from a network whose only way out is a web proxy."""

import os
import socket

from tidepool.model.ids import Address
from tidepool.net.addresses import split_address


def connect(address: Address, timeout: float) -> socket.socket:
    """The direct way comes first, since a campus's proxy is often set for the web and refuses other ports."""
    proxy = os.environ.get("https_proxy") or os.environ.get("HTTPS_PROXY")
    if proxy:
        from urllib.request import proxy_bypass  # only now, since loading it would slow every command

        if not proxy_bypass(address):
            try:
                return socket.create_connection(split_address(address), timeout / 2)
            except OSError as direct:
                try:
                    return _tunnel(proxy, address, timeout / 2)
                except OSError as error:
                    raise OSError(f"{direct}, and through HTTPS_PROXY: {error}") from error
    return socket.create_connection(split_address(address), timeout)


def _tunnel(proxy: str, address: Address, timeout: float) -> socket.socket:
    """TLS runs through it from end to end, so the proxy sees no token."""
    from base64 import b64encode
    from http.client import HTTPConnection, HTTPException
    from urllib.parse import unquote, urlsplit

    try:
        url = urlsplit(proxy if "://" in proxy else f"http://{proxy}")
        if url.scheme != "http" or not url.hostname:
            raise ValueError("it must be of the form http://HOST:PORT")
        line = HTTPConnection(url.hostname, url.port or 80, timeout)
        login = b64encode(unquote(f"{url.username}:{url.password or ''}").encode()).decode()
        line.set_tunnel(
            *split_address(address), {"Proxy-Authorization": f"Basic {login}"} if url.username else {}
        )
        line.connect()
    except (ValueError, HTTPException) as error:
        raise OSError(str(error)) from error
    tunnel: socket.socket = line.sock
    return tunnel
