"""Addresses are `host:port`, with an IPv6 host in brackets."""

import ipaddress
import re
import socket
from contextlib import suppress

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address

LEADER_HEADER = "Tidepool-Leader"  # on an answer that a follower passed on: the address that is quicker
_FAR_AWAY = ("192.0.2.1", "2001:db8::1")  # kept for documents, so they lie along the default route
_ADDRESS = re.compile(r"(?:\[([0-9A-Fa-f:.]+)\]|([A-Za-z0-9][A-Za-z0-9.-]{0,252})):([0-9]{1,5})")


def split_address(address: Address) -> tuple[str, int]:
    match = _ADDRESS.fullmatch(address)
    if not match or int(match[3]) > 65535:
        raise TidepoolError(
            Code.INVALID, f"{address[:80]!r} is not an address. Write HOST:PORT, such as 10.0.0.5:7700."
        )
    return match[1] or match[2], int(match[3])


def join_address(host: str, port: int) -> Address:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def checked_address(text: str) -> Address:
    return join_address(*split_address(text.strip()))


def checked_listen_address(text: str) -> Address:
    if as_ip(split_address(text.strip())[0]) is None:
        raise TidepoolError(
            Code.INVALID, f"{text!r} has no IP to listen on. Write IP:PORT, and advertise any DNS name."
        )
    return checked_address(text)


def as_ip(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    """None for a DNS name."""
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None


def is_wildcard(host: str) -> bool:
    ip = as_ip(host)
    return ip is not None and ip.is_unspecified


def inside_address(listen: Address, advertise: Address | None) -> Address | None:
    """Where a server's own campus reaches it, if that is not what it advertises."""
    host, port = split_address(listen)
    if advertise and is_wildcard(host):
        try:
            host = _interface_for(name := split_address(advertise)[0], host)
            if ipaddress.ip_address(host).is_loopback:  # as Debian has a machine's own name
                if as_ip(name) or name == "localhost":
                    return None
                host = _interface_for(_FAR_AWAY[":" in host], host)
        except OSError:
            return None
    inside = join_address(host, port)
    return inside if advertise and inside != advertise else None


def _interface_for(far: str, like: str) -> str:
    with socket.socket(socket.AF_INET6 if ":" in like else socket.AF_INET, socket.SOCK_DGRAM) as line:
        line.connect((far, 9))  # which sends nothing
        return str(line.getsockname()[0])


def is_forwarded(listen: Address, advertise: Address) -> bool:
    """Whether what a server advertises is another machine's, as a NAT's is. It may wait for DNS."""
    host, port = split_address(advertise)
    try:
        places = socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM)
    except OSError:
        return False
    for family, _, _, _, place in places:
        with suppress(OSError), socket.socket(family) as line:
            line.bind(place)
            return port != split_address(listen)[1]
    return True


def source_ip(listen: Address) -> str | None:
    """Where a node dials from: the IP that it listens on, unless that is every one."""
    host, _ = split_address(listen)
    return None if is_wildcard(host) else host
