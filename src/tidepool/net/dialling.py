"""Opens TCP connections that find a server from inside its NAT, and find out when they are dead."""

import socket

import aiohttp
from aiohappyeyeballs import AddrInfoType, addr_to_addr_infos, start_connection
from aiohttp.abc import ResolveResult

from tidepool.model.ids import Address
from tidepool.net.addresses import join_address
from tidepool.net.names import look_up

NEXT_ADDRESS_SECONDS = 0.25
UNACKNOWLEDGED_SECONDS = 4  # the peer's kernel acknowledges, however busy its process is
_PROBE_AFTER_SECONDS = 10  # of idleness, which also keeps a NAT from forgetting the connection
_PROBE_EVERY_SECONDS = 2

# Where the servers of this node's campus listen, by what they advertise. Many NATs do not lead back in from
# their public address. Like /etc/hosts it holds for the whole process. `node.known_brokers` fills it.
inside_addresses: dict[Address, Address] = {}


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


async def places_of(address: Address) -> list[AddrInfoType]:
    """Where to dial it, the best first. A name is looked up each time, so a server can move under it."""
    places = list[AddrInfoType]()
    for each in filter(None, (inside_addresses.get(address), address)):
        try:
            places += await look_up(each)
        except OSError:
            if not places:
                raise
    return places


async def dial(address: Address, source_ip: str | None) -> socket.socket:
    """A bare connection, for a caller that watches it itself."""
    return await start_connection(
        await places_of(address),
        local_addr_infos=addr_to_addr_infos((source_ip, 0) if source_ip else None),
        happy_eyeballs_delay=NEXT_ADDRESS_SECONDS,
    )


class Connector(aiohttp.TCPConnector):
    async def _resolve_host(self, host: str, port: int, traces: object = None) -> list[ResolveResult]:
        """aiohttp's own hook, a resolver, is not asked about an IP."""
        return [
            ResolveResult(
                hostname=host, host=str(place[0]), port=place[1], family=family, proto=proto, flags=0
            )
            for family, _, proto, _, place in await places_of(join_address(host, port))
        ]
