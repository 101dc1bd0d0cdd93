"""How a node finds the pool's servers when those that it knew have changed."""

import asyncio
import random
from collections.abc import Sequence
from typing import TypeVar
from urllib.parse import quote

import aiohttp
import msgspec

from tidepool.model.fleet import HostInfo
from tidepool.model.ids import Address
from tidepool.net.dialling import inside_addresses
from tidepool.net.identity import Role, tls_name
from tidepool.node.enrolment import NEIGHBOURS_PATH, SERVERS_PATH, WAKE_COMMAND_PATH, Servers

T = TypeVar("T")

NO_BROKER_ANSWERS = (
    "none answers. If all were replaced while this node was off, put a new one's address under `brokers` "
    "in its node.toml, and restart it."
)

_DEADLINE = aiohttp.ClientTimeout(total=5)


async def ask_for_servers(session: aiohttp.ClientSession, brokers: Sequence[Address]) -> Servers | None:
    """Asks these brokers, and those that they name, until one names controllers. None if none answers."""
    to_ask = random.sample(brokers, len(brokers))
    servers = None
    for broker in to_ask:
        servers = await _ask(session, broker, SERVERS_PATH, Servers) or servers
        if servers and servers.controllers:
            inside_addresses.update(servers.inside)
            break
        to_ask.extend(named for named in (servers.brokers if servers else ()) if named not in to_ask)
    return servers


async def ask_for_neighbours(session: aiohttp.ClientSession, brokers: Sequence[Address]) -> list[HostInfo]:
    answers = await asyncio.gather(
        *(_ask(session, each, NEIGHBOURS_PATH, list[HostInfo]) for each in brokers)
    )
    return next(filter(None, answers), [])


async def ask_for_wake_command(session: aiohttp.ClientSession, brokers: Sequence[Address], lab: str) -> str:
    """Empty if that lab has none, or no leader answers."""
    path = WAKE_COMMAND_PATH + quote(lab, safe="")
    asked = [asyncio.ensure_future(_ask(session, each, path, str)) for each in brokers]
    try:
        for answer in asyncio.as_completed(asked):
            if (command := await answer) is not None:
                return command
        return ""
    finally:
        for each in asked:
            each.cancel()


async def _ask(session: aiohttp.ClientSession, broker: Address, path: str, kind: type[T]) -> T | None:
    try:
        async with session.get(
            f"https://{broker}{path}",
            server_hostname=tls_name(Role.BROKER),
            timeout=_DEADLINE,
            raise_for_status=True,
            headers={"Connection": "close"},  # a broker should not hold a socket for every host
        ) as response:
            return msgspec.json.decode(await response.read(), type=kind)
    except (OSError, aiohttp.ClientError, msgspec.DecodeError):
        return None
