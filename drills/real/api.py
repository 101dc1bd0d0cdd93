"""A small client of the HTTPS API that keeps asking until some broker answers."""

import asyncio
import ssl
import time
import tomllib
from contextlib import suppress
from pathlib import Path

import aiohttp
import msgspec

from drills.record import Json

BROKER_TLS_NAME = "broker.tidepool.invalid"
_LEADER_HEADER = "Tidepool-Leader"
_POSITION_HEADER = "Tidepool-Position"
_PATIENCE_SECONDS = 2.0
_MOST_PATIENCE_SECONDS = 30.0
_RETRY_SECONDS = 0.1
_KEEP_ALIVE_SECONDS = 300.0


class DrillError(Exception):
    """The pool refused something that the drill cannot do without."""


class _AskAgain(Exception):
    """A leader has answered, and wants the request on a later connection. The next broker may be dead."""


def new_session() -> aiohttp.ClientSession:
    """It keeps its connections, since each new one costs a broker a handshake."""
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=_KEEP_ALIVE_SECONDS)
    )


class Api:
    """Speaks as the user of one client file."""

    def __init__(self, session: aiohttp.ClientSession, client_file: Path, brokers: list[str]) -> None:
        config = tomllib.loads(client_file.read_text())
        self.client_file = client_file
        self._session = session
        self._brokers = brokers
        self._favourite = 0
        self._tls = ssl.create_default_context(cadata=config["ca"])
        self._headers = {"Authorization": f"Bearer {config['token']}"}

    async def get(self, path: str, **query: str | int) -> Json:
        return await self._insist("GET", path, query, None)

    async def post(self, path: str, body: Json) -> Json:
        return await self._insist("POST", path, {}, body)

    async def pages(self, path: str, key: str) -> list[Json]:
        items: list[Json] = []
        after: dict[str, str] = {}
        while True:
            page = await self.get(path, limit=1000, **after)
            items += page[key]
            if page["next"] is None:
                return items
            after = {"after": page["next"]}

    async def about(self, broker: str) -> Json:
        """What one broker says of itself. Empty if it does not answer."""
        return await self._attempt(broker, "GET", "/v1/broker", {}, None, _PATIENCE_SECONDS) or {}

    async def _insist(self, method: str, path: str, query: dict[str, str | int], body: Json | None) -> Json:
        """Has no deadline of its own: every caller runs under the drill's. Like the product's client, it
        waits longer after each silence, because giving up on a slow broker only adds to its load."""
        patience, poll = _PATIENCE_SECONDS, int(query.get("wait", 0))
        while True:
            index, began = self._favourite, time.monotonic()
            try:
                answer = await self._attempt(self._brokers[index], method, path, query, body, patience + poll)
            except _AskAgain:
                await asyncio.sleep(_RETRY_SECONDS)
                continue
            if answer is not None:
                return answer
            if time.monotonic() - began >= patience:
                patience = min(1.5 * patience, _MOST_PATIENCE_SECONDS)
            if self._favourite == index:
                self._favourite = (index + 1) % len(self._brokers)
            await asyncio.sleep(_RETRY_SECONDS)

    async def _attempt(
        self, broker: str, method: str, path: str, query: dict[str, str | int], body: Json | None, wait: float
    ) -> Json | None:
        with suppress(aiohttp.ClientError, TimeoutError):
            async with (
                asyncio.timeout(wait),
                self._session.request(
                    method,
                    f"https://{broker}{path}",
                    params=query,
                    json=body,
                    headers=self._headers,
                    ssl=self._tls,
                    server_hostname=BROKER_TLS_NAME,
                ) as response,
            ):
                if (leader := response.headers.get(_LEADER_HEADER)) in self._brokers:
                    self._favourite = self._brokers.index(leader)
                if response.ok:
                    return msgspec.json.decode(await response.read(), type=Json)
                if response.status == 503 and _POSITION_HEADER in response.headers:
                    raise _AskAgain
                if response.status not in (429, 503):
                    raise DrillError(f"{method} {path} got {response.status}: {await response.text()}")
        return None
