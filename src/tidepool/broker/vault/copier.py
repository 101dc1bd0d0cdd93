"""Takes writes to this broker's disk and to the others'. Small ones share a message and a sync."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from functools import partial
from math import inf
from typing import TypeAlias

from tidepool.broker.tasks import cancel_all
from tidepool.broker.vault.batcher import Batcher
from tidepool.broker.vault.disk import is_for_pack
from tidepool.broker.vault.namespace import Namespace, Write
from tidepool.broker.vault.peers import BLOB_SECONDS, Peer
from tidepool.files.wire import LARGE_BLOB_BYTES, UNPACED_BYTES
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address, Digest

# Messages to one peer at once, of each kind, so that none waits behind a larger kind.
SENDS_PER_PEER = {"batch": 16, "small": 16, "large": 4}  # large ones share a paced link, and must end in time
BACKLOG_BYTES = 256 << 20  # waiting for one peer; past this it is left to catch up later
LEAST_CHARGE_BYTES = 64 << 10
OVERDUE_SECONDS = 1.5
SYNC_GAP_SECONDS = 0.04

Copy: TypeAlias = asyncio.Future[str]  # what went wrong, or nothing once it is synced
Missed: TypeAlias = Callable[[str, Namespace, float], None]
PutMany: TypeAlias = Callable[[list[Write]], Awaitable[list[OSError | TidepoolError | None]]]

log = logging.getLogger(__name__)


class Copier:
    def __init__(self, me: str, put_many: PutMany, missed: Missed) -> None:
        """`missed` is told of each broker that a write to a namespace did not reach, and when it began."""
        self._me = me
        self._put_many = put_many
        self._missed = missed
        self._to_disk = Batcher(self._store, at_once=1, gap=SYNC_GAP_SECONDS)
        self._to_peers: dict[tuple[str, Address], Batcher[Write, str]] = {}
        self.under_way: dict[Copy, tuple[float, str]] = {}  # since when, and to which broker
        self._vital: set[Copy] = set()  # of those, the ones whose write may be on this disk alone
        self._backlog: Counter[str] = Counter()
        self._lanes: dict[tuple[str, str], asyncio.Semaphore] = {}

    async def close(self) -> None:
        await cancel_all(self.under_way)
        for batcher in (self._to_disk, *self._to_peers.values()):
            await batcher.close()

    def overdue(self) -> set[str]:
        """The brokers with a write that has neither arrived nor failed, as when one is paused."""
        due = time.monotonic() - OVERDUE_SECONDS
        return {name for began, name in self.under_way.values() if began < due}

    def awaited(self, name: str, as_of: float) -> list[Copy]:
        """The copies on their way to that broker that had set out by then, or that are vital."""
        its = (copy for copy, (_, target) in self.under_way.items() if target == name)
        return [copy for copy in its if self._counts_from(copy) <= as_of]

    def mark_vital(self, name: str, namespace: Namespace, copy: Copy) -> None:
        """Its write is acknowledged from one disk, so no broker is level without it, as of any time."""
        if copy in self.under_way:
            self._vital.add(copy)
        elif has_failed(copy):
            self._missed(name, namespace, -inf)

    def store(self, write: Write) -> Copy:
        """Of a write that another broker looks after."""
        if all(is_for_pack(write.namespace, blob) for blob in write.blobs.values()):
            return self._to_disk.submit(write)
        return asyncio.create_task(self._store_alone(write))

    def copy_here(self, write: Write) -> Copy:
        return self._watch(self._me, write.namespace, self.store(write))

    def copy_to(self, peer: Peer, write: Write) -> Copy:
        if write.size > UNPACED_BYTES:
            return self._watch(peer.name, write.namespace, asyncio.create_task(self._send_alone(peer, write)))
        if (key := (peer.name, peer.address)) not in self._to_peers:
            self._to_peers[key] = Batcher(partial(self._send, peer))
        return self._watch(peer.name, write.namespace, self._to_peers[key].submit(write))

    def lend_to(self, peer: Peer, namespace: Namespace, digests: list[Digest]) -> None:
        """Of blobs that this broker has borrowed, and so was never sent. The peer may borrow them too."""

        async def ask() -> str:
            try:
                question = [(namespace, digests)]
                [lacking] = await peer.post("vouch", question, list[list[Digest]])
            except TidepoolError as error:
                return error.message
            return "It has nothing to borrow from." if lacking else ""

        self.mark_vital(peer.name, namespace, self._watch(peer.name, namespace, asyncio.create_task(ask())))

    def _counts_from(self, copy: Copy) -> float:
        return -inf if copy in self._vital else self.under_way[copy][0]

    def _watch(self, name: str, namespace: Namespace, copy: Copy) -> Copy:
        def finish(_: Copy) -> None:
            if has_failed(copy):
                self._missed(name, namespace, self._counts_from(copy))
            del self.under_way[copy]
            self._vital.discard(copy)

        self.under_way[copy] = time.monotonic(), name
        copy.add_done_callback(finish)
        return copy

    async def _store_alone(self, write: Write) -> str:
        """Its small blobs still share the others' sync."""
        small = {digest: blob for digest, blob in write.blobs.items() if is_for_pack(write.namespace, blob)}
        large = {digest: blob for digest, blob in write.blobs.items() if digest not in small}
        [trouble] = await self._store([Write(write.namespace, large)])
        return trouble or (await self._to_disk.submit(Write(write.namespace, small)) if small else "")

    async def _store(self, writes: list[Write]) -> list[str]:
        try:
            failures = await self._put_many(writes)
        except TidepoolError as error:
            return [error.message] * len(writes)
        errors = (disk_failure(each) if isinstance(each, OSError) else each for each in failures)
        return [error.message if error else "" for error in errors]

    async def _send_alone(self, peer: Peer, write: Write) -> str:
        return (await self._send(peer, [write], paced=True))[0]

    async def _send(self, peer: Peer, writes: list[Write], *, paced: bool = False) -> list[str]:
        too_slow = [f"The broker {peer.name} is not keeping up."] * len(writes)
        if self._backlog[peer.name] >= BACKLOG_BYTES:
            return too_slow
        charge = max(sum(write.size for write in writes), LEAST_CHARGE_BYTES)
        self._backlog[peer.name] += charge
        kind = "batch" if not paced else "large" if charge > LARGE_BLOB_BYTES else "small"
        lane = self._lanes.setdefault((peer.name, kind), asyncio.Semaphore(SENDS_PER_PEER[kind]))
        try:
            async with asyncio.timeout(BLOB_SECONDS) as queueing, lane:
                queueing.reschedule(None)  # the request has a deadline of its own
                return await peer.put_many(writes, paced=paced)
        except TimeoutError:
            return too_slow
        except TidepoolError as error:
            return [error.message] * len(writes)
        finally:
            self._backlog[peer.name] -= charge


def has_failed(copy: Copy) -> bool:
    """Of one that is done."""
    return bool(copy.cancelled() or copy.exception() or copy.result())


def disk_failure(error: OSError) -> TidepoolError:
    log.error("The vault's disk failed: %s", error)
    return TidepoolError(Code.UNAVAILABLE, f"A broker's disk failed: {error.strerror}.")
