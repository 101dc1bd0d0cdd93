"""How a host that knows no live controller finds one."""

import random
from collections.abc import Sequence

import aiohttp
import msgspec

from tidepool.model.ids import Address
from tidepool.net.identity import Role, tls_name
from tidepool.node.enrolment import SERVERS_PATH, Servers

_DEADLINE = aiohttp.ClientTimeout(total=5)


async def ask_for_servers(session: aiohttp.ClientSession, brokers: Sequence[Address]) -> Servers | None:
    """Tries each broker once. None if none can say."""
    for broker in random.sample(brokers, len(brokers)):
        try:
            async with session.get(
                f"https://{broker}{SERVERS_PATH}",
                server_hostname=tls_name(Role.BROKER),
                timeout=_DEADLINE,
                raise_for_status=True,
                headers={"Connection": "close"},  # a broker should not hold a socket for every host
            ) as response:
                return msgspec.json.decode(await response.read(), type=Servers)
        except (OSError, aiohttp.ClientError, msgspec.DecodeError):
            continue
    return None
