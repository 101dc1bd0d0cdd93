"""Opens TCP connections that find out by themselves when they are dead."""

import asyncio
import socket

from aiohappyeyeballs import AddrInfoType, addr_to_addr_infos, start_connection

from tidepool.model.ids import Address
from tidepool.net.addresses import split_address

NEXT_ADDRESS_SECONDS = 0.25
UNACKNOWLEDGED_SECONDS = 4  # the peer's kernel acknowledges, however busy its process is
_PROBE_AFTER_SECONDS = 10  # of idleness, which also keeps a NAT from forgetting the connection
_PROBE_EVERY_SECONDS = 2


def watched_socket(place: AddrInfoType) -> socket.socket:
    """After an address changes or a NAT forgets, packets vanish, and TCP would try for 15 minutes."""
    line = socket.socket(*place[:3])
    line.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    line.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _PROBE_AFTER_SECONDS)
    line.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, _PROBE_EVERY_SECONDS)
    line.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * UNACKNOWLEDGED_SECONDS)
    return line


def outlast_cuts(line: socket.socket | None) -> None:
    """For a watched socket whose owner has heartbeats, and decides for itself when to give it up."""
    if line:  # or it has closed already
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 0)


async def dial(address: Address, source_ip: str | None) -> socket.socket:
    """A bare connection, for a caller that watches it itself."""
    places = await asyncio.get_running_loop().getaddrinfo(*split_address(address), type=socket.SOCK_STREAM)
    return await start_connection(
        places,
        local_addr_infos=addr_to_addr_infos((source_ip, 0) if source_ip else None),
        happy_eyeballs_delay=NEXT_ADDRESS_SECONDS,
    )
