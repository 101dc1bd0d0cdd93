"""A follower's copy of etcd's keys, kept current so that taking over needs no reading.

It has no authority. A new leader uses it only once it shows that leader's own first write, and then checks
it as it would what it had read. See journal/failover-at-scale.md.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NoReturn

from tidepool.broker.ledger.gateway import Gateway, Range
from tidepool.broker.ledger.hedge import Unanswered

RETRY_SECONDS = 2.0
CATCH_UP_SECONDS = 0.5  # or the member that it follows is behind, and another is better read


class Replica:
    def __init__(self, gateway: Gateway, prefix: bytes, end: bytes) -> None:
        """It has the keys under `prefix`, and sees writes to those from there up to `end`."""
        self._gateway = gateway
        self._prefix, self._end = prefix, end
        self._pairs: dict[bytes, bytes] | None = None
        self.followed = 0  # batches of writes; none while it has no copy
        self._changed = asyncio.Event()
        self._is_wanted = asyncio.Event()
        self._following: asyncio.Task[None] | None = None

    def want(self) -> None:
        self._is_wanted.set()

    async def keep_current(self) -> NoReturn:
        while True:
            await self._is_wanted.wait()
            async with asyncio.TaskGroup() as tasks:
                self._following = tasks.create_task(self._follow())
            await asyncio.sleep(RETRY_SECONDS)

    async def hand_over(self, key: bytes, value: bytes) -> list[tuple[bytes, bytes]] | None:
        """The pairs under the prefix, in order, once that has been written. It then rests until wanted."""
        try:
            async with asyncio.timeout(CATCH_UP_SECONDS):
                while (pairs := self._pairs) is not None and pairs.get(key) != value:
                    self._changed.clear()
                    await self._changed.wait()
        except TimeoutError:
            return None
        finally:
            self._is_wanted.clear()
            if self._following:
                self._following.cancel()
        return None if pairs is None else self._listed(pairs)

    def as_it_stands(self) -> Callable[[], list[tuple[bytes, bytes]]]:
        """Lists them likewise, on any thread."""
        return partial(self._listed, dict(self._pairs or {}))

    def _listed(self, pairs: dict[bytes, bytes]) -> list[tuple[bytes, bytes]]:
        return [(key, pairs[key]) for key in sorted(pairs) if key.startswith(self._prefix)]

    async def _follow(self) -> None:
        """One member throughout, and afresh after any break, as it may have been rebuilt meanwhile."""
        member = self._gateway.only(self._gateway.endpoints()[0])
        try:
            with suppress(Unanswered):
                revision = (await member.ask("kv/range", {"key": self._prefix}, Range)).header.revision
                pages = member.pages(self._prefix, revision)
                self._pairs = pairs = {pair.key: pair.value async for page in pages for pair in page}
                async for events in member.watch(self._prefix, self._end, revision + 1):
                    for event in events:
                        if event.type == "DELETE":
                            pairs.pop(event.kv.key, None)
                        else:
                            pairs[event.kv.key] = event.kv.value
                    self.followed += 1
                    self._changed.set()
        finally:
            self._pairs, self.followed = None, 0
            self._changed.set()
