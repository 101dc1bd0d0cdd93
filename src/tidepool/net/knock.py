"""Finds out whether anything listens at an address, cheaply enough to ask it of thousands."""

import asyncio
import socket
import struct

from tidepool.model.ids import Address
from tidepool.net.addresses import split_address

_IP_BIND_ADDRESS_NO_PORT = 24  # Linux's; Python names it only from 3.12
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)


async def knock(address: Address, source_ip: str | None, seconds: float) -> OSError | None:
    """None if a connection was accepted. `address` must have an IP, not a name.

    It reserves no port of its own and leaves none lingering, because finding a free one among thousands
    that are taken costs the kernel milliseconds.
    """
    ip, port = split_address(address)
    try:
        with socket.socket(socket.AF_INET6 if ":" in ip else socket.AF_INET) as probe:
            probe.setblocking(False)
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
            if source_ip:
                probe.setsockopt(socket.IPPROTO_IP, _IP_BIND_ADDRESS_NO_PORT, 1)
                probe.bind((source_ip, 0))
            async with asyncio.timeout(seconds):
                await asyncio.get_running_loop().sock_connect(probe, (ip, port))
    except OSError as error:
        return error
    return None
