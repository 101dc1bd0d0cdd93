"""Blobs across the brokers: a write needs a majority, and a read needs any one good copy.

A blob is only ever read by a name that comes from the ledger, and is verified against it. So a broker with
an old or empty disk can lack a blob, but can never give a wrong one (rule 15).
"""

import asyncio
import time
from collections import Counter, deque
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from math import inf
from typing import Any, ParamSpec, TypeVar

from tidepool.broker.tasks import cancel_all, first_success
from tidepool.broker.vault.copier import Copier, Copy, Missed, disk_failure, has_failed
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace, Write
from tidepool.broker.vault.pack import LARGEST_BLOB_BYTES
from tidepool.broker.vault.peers import Peer, VaultPeers
from tidepool.broker.vault.questions import Brokers
from tidepool.files import blobs
from tidepool.files.wire import LARGE_BLOB_BYTES
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address, Digest
from tidepool.model.job import Head
from tidepool.model.problem import Problem

DISK_THREADS = 16
CHAIN_THREADS = 2  # more, each opening file after file, would keep the interpreter's lock from the loop
FETCHES_AT_ONCE = 16
READ_HEDGE_SECONDS = 0.5
LAST_VOTE_SECONDS = 0.3
FAILURES_KEPT = 10_000
FAILURE_SECONDS = 30.0  # for the offer that follows the write
LEAVING_SECONDS = 30.0  # after the last word of it, since the administrator may have given up

P = ParamSpec("P")
T = TypeVar("T")


def majority(brokers: Collection[str]) -> int:
    return len(brokers) // 2 + 1


def refusal_of_room(disk: Disk, namespace: Namespace, size: int) -> Problem | None:
    try:
        disk.require_room(namespace, size)
    except TidepoolError as error:
        return Problem.of(error)
    return None


class Replicas:
    def __init__(self, disk: Disk, peers: VaultPeers, missed: Missed) -> None:
        """`missed` is told of each broker that a write to a namespace did not reach."""
        self.disk = disk
        self.peers = peers
        self._missed = missed
        self._threads = ThreadPoolExecutor(DISK_THREADS, "vault")  # its own, so the ledger never waits on it
        self._chain_threads = ThreadPoolExecutor(CHAIN_THREADS, "chains")
        self.copier = Copier(peers.me, lambda writes: self.off_loop(disk.put_many, writes), missed)
        self._deliveries: dict[tuple[str, Namespace, Digest], Copy] = {}  # of large blobs
        self._last_source = ""
        self.salvaged_to = ""  # a broker whose word is needed even on what may be lost
        self.awaited_at = -inf  # when a peer last said that a wanted blob was on its way
        self._leaving: dict[str, float] = {}  # brokers that are being revoked, and until when that holds
        self.answering: set[str] = set()  # other brokers, whose disks work
        self._could_not_store = deque[tuple[str, Namespace, float]](maxlen=FAILURES_KEPT)
        self._excuse = ""  # while this broker leaves its work to the others
        self._waiting: set[asyncio.Future[Any]] = set()  # for the disk
        self._closed = False

    async def close(self) -> None:
        """Once this returns, nothing writes to the disk."""
        self._closed = True
        await self.copier.close()
        await self.peers.lines.close()
        for threads in (self._threads, self._chain_threads):
            await asyncio.to_thread(threads.shutdown, cancel_futures=True)

    async def off_loop(self, work: Callable[P, T], *args: P.args, **kwargs: P.kwargs) -> T:
        return await self._run(self._threads, partial(work, *args, **kwargs))

    async def along_chain(self, work: Callable[P, T], *args: P.args, **kwargs: P.kwargs) -> T:
        """For reading many small segments, which writes must not wait behind."""
        return await self._run(self._chain_threads, partial(work, *args, **kwargs))

    async def _run(self, threads: ThreadPoolExecutor, work: Callable[[], T]) -> T:
        if self._closed:  # the port closes later
            raise TidepoolError(Code.UNAVAILABLE, "This broker is stopping.")
        if self._excuse:
            raise TidepoolError(Code.UNAVAILABLE, self._excuse)
        self._waiting.add(outcome := asyncio.get_running_loop().run_in_executor(threads, work))
        try:
            return await outcome
        except OSError as error:
            raise disk_failure(error) from error
        except asyncio.CancelledError:
            if outcome in self._waiting or ((task := asyncio.current_task()) and task.cancelling()):
                raise
            raise TidepoolError(Code.UNAVAILABLE, f"The disk of {self.peers.me} has stalled.") from None
        finally:
            self._waiting.discard(outcome)

    def give_way(self, excuse: str) -> None:
        """Until it is called with none, all that needs the disk fails at once, so askers go elsewhere."""
        self._excuse = excuse
        while excuse and self._waiting:
            self._waiting.pop().cancel()

    def owe_to_all(self, namespace: Namespace) -> None:
        for peer in self.peers.current():
            self._missed(peer.name, namespace, -inf)

    def expect_to_lose(self, name: str) -> bool:
        """For a while, no write counts on that broker. False if that was so already."""
        is_news = self._leaving.get(name, -inf) < time.monotonic()
        self._leaving[name] = time.monotonic() + LEAVING_SECONDS
        return is_news

    def _staying(self, brokers: Brokers) -> Brokers:
        """Whose majority a write needs, however long ago the leader named `brokers`."""
        roster = self.peers.brokers()
        leaving = {name for name, until in self._leaving.items() if time.monotonic() < until}
        if roster and self.peers.me not in roster:
            leaving.add(self.peers.me)
        if leaving.isdisjoint(brokers):
            return brokers
        staying = {name: address for name, address in {**roster, **brokers}.items() if name not in leaving}
        return staying | brokers if len(brokers) == 1 else staying or brokers  # one may yet keep the ledger

    async def vouch(self, namespace: Namespace, digests: list[Digest]) -> list[Digest]:
        """As `Disk.vouch`. What it borrows is a write like any other, which every broker must get."""
        loop = asyncio.get_running_loop()

        def lend(borrowed: list[Digest]) -> None:
            for peer in () if self._closed else self.peers.current():
                self.copier.lend_to(peer, namespace, borrowed)

        return await self.off_loop(
            self.disk.vouch, namespace, digests, lambda borrowed: loop.call_soon_threadsafe(lend, borrowed)
        )

    async def write(
        self, write: Write, brokers: Brokers, *, to_all: bool = False, continues: bool = False
    ) -> None:
        """Returns once a majority of `brokers` has synced its blobs. The other copies go on meanwhile.

        A line that `continues` a job's output goes in for as long as there is any room.
        """
        if write.size > LARGEST_BLOB_BYTES or (self.disk.condition.fullness and not continues):
            try:
                await self.off_loop(self.disk.require_room, write.namespace, write.size)
            except TidepoolError:
                await self.require_room(write.namespace, write.size, brokers)
        brokers = brokers if to_all else self._staying(brokers)
        needed = len(brokers) if to_all else majority(brokers)
        copies = {self.peers.me: self.copier.copy_here(write)}
        for peer in self.peers.among({**self.peers.brokers(), **brokers}):
            copies[peer.name] = self.copier.copy_to(peer, write)
            for digest in write.blobs if write.size > LARGE_BLOB_BYTES else ():
                self._note_delivery((peer.name, write.namespace, digest), copies[peer.name])
        pending, synced, troubles = {copies[name] for name in brokers}, 0, list[str]()
        while synced < needed:
            if synced + len(pending) < needed:
                raise _no_majority(troubles)
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            for copy in done:
                if trouble := "This broker is stopping." if copy.cancelled() else copy.result():
                    troubles.append(trouble)
                else:
                    synced += 1
        # With one voter, the others' copies are all that outlives its disk. But none may stop the pool.
        while needed == 1 and (
            pending := {
                c for n, c in copies.items() if not c.done() and n in (self.peers.me, *self.answering)
            }
        ):
            await asyncio.wait(pending, timeout=LAST_VOTE_SECONDS)
        for name, copy in copies.items() if needed == 1 else ():
            if copy.done() and has_failed(copy):
                self._could_not_store.append((name, write.namespace, time.monotonic()))
        if needed == 1 and sum(copy.done() and not has_failed(copy) for copy in copies.values()) < 2:
            for name, copy in copies.items():
                self.copier.mark_vital(name, write.namespace, copy)

    async def require_room(self, namespace: Namespace, size: int, brokers: Brokers) -> None:
        """Refuses if so many brokers do that no majority is left. Silence is no refusal."""

        async def refusal_of(peer: Peer) -> Problem | None:
            with suppress(TidepoolError, TimeoutError):
                async with asyncio.timeout(LAST_VOTE_SECONDS):
                    return await peer.post("room", (namespace, size), Problem | None)  # type: ignore[arg-type]
            return None

        answers = (
            [self.off_loop(refusal_of_room, self.disk, namespace, size)] if self.peers.me in brokers else []
        )
        refusals = [
            each
            for each in await asyncio.gather(*answers, *map(refusal_of, self.peers.among(brokers)))
            if each
        ]
        if len(brokers) - len(refusals) < majority(brokers):
            refusal = min(
                refusals, key=lambda each: each.code is Code.UNAVAILABLE
            )  # one that waiting won't end
            raise refusal.error()

    async def not_on_majority(
        self, namespace: Namespace, digests: list[Digest], brokers: Brokers
    ) -> list[Digest]:
        """Those that fewer than a majority of the brokers vouch for. A silent minority is not waited for."""
        since = time.monotonic() - FAILURE_SECONDS
        while True:
            short = await self._count_votes(namespace, digests, voters := self._staying(brokers))
            if len(voters) == 1 and len(short) < len(digests):
                lacking = {*short, *await self._not_on_the_others(namespace, digests, voters, since)}
                short = [digest for digest in digests if digest in lacking]
            if voters == self._staying(brokers):
                return short

    async def _not_on_the_others(
        self, namespace: Namespace, digests: list[Digest], voters: Brokers, since: float
    ) -> set[Digest]:
        """A write with one voter waits for all that answer, unless it fails there. So must an offer."""

        async def lacking_on(name: str, address: Address) -> list[Digest]:
            if any(at > since and (who, of) == (name, namespace) for who, of, at in self._could_not_store):
                return []
            vote = asyncio.create_task(self._count_votes(namespace, digests, {name: address}))
            try:
                while not vote.done() and name in (self.peers.me, *self.answering):
                    await asyncio.wait([vote], timeout=LAST_VOTE_SECONDS)
                with suppress(TidepoolError):
                    return vote.result() if vote.done() else []
                return []
            finally:
                await cancel_all([vote])

        others = (lacking_on(*each) for each in self.peers.brokers().items() if each[0] not in voters)
        return {digest for lacking in await asyncio.gather(*others) for digest in lacking}

    async def _count_votes(
        self, namespace: Namespace, digests: list[Digest], brokers: Brokers
    ) -> list[Digest]:
        async def own_vote() -> list[list[Digest]]:
            return [await self.vouch(namespace, digests)]

        votes = {
            asyncio.create_task(peer.post("vouch", [(namespace, digests)], list[list[Digest]]))
            for peer in self.peers.among(brokers)
        }
        if self.peers.me in brokers:
            votes.add(asyncio.create_task(own_vote()))
        pending, voters, troubles, short = votes, 0, [], digests
        lacks: Counter[Digest] = Counter()
        try:
            while pending and short:
                patience = LAST_VOTE_SECONDS if voters >= majority(brokers) else None
                done, pending = await asyncio.wait(pending, timeout=patience, return_when="FIRST_COMPLETED")
                if not done:
                    break
                for vote in done:
                    try:
                        lacks.update(set(vote.result()[0]))
                        voters += 1
                    except TidepoolError as error:
                        troubles.append(error.message)
                short = [digest for digest in digests if voters - lacks[digest] < majority(brokers)]
        finally:
            await cancel_all(votes)
        if short and voters < majority(brokers):
            raise _no_majority(troubles)
        return short

    async def read(self, namespace: Namespace, digest: Digest, *, may_be_lost: bool = False) -> bytes:
        """The verified blob. If this broker's copy is missing or damaged, it is replaced on the way.

        One that `may_be_lost` is not found once a majority lacks it, with no need for the others' word.
        """
        try:
            return await self.off_loop(self.disk.get, namespace, digest)
        except TidepoolError as error:
            return await self._recover(namespace, digest, error, may_be_lost)

    async def rescue(self, namespace: Namespace, head: Head) -> bytes | None:
        """The verified header of a segment that no broker has whole, if any has that much."""
        if header := await self.off_loop(self.disk.rescue, namespace, head):
            return header

        async def ask(peer: Peer) -> bytes:
            blobs.read_header(head.digest, header := await peer.post("rescue", (namespace, head), bytes))
            return header

        try:
            header = await first_success((partial(ask, peer) for peer in self._likeliest_first()), 0)
        except TidepoolError:
            return None
        with suppress(TidepoolError):
            await self.off_loop(self.disk.keep_remains, namespace, head.digest, header)
        return header

    async def read_large(self, namespace: Namespace, digest: Digest) -> bytes:
        """As `read`, but what another broker is still sending here is awaited, and not fetched twice."""
        with suppress(TidepoolError):
            return await self.off_loop(self.disk.get, namespace, digest)

        async def hear_from(peer: Peer) -> None:
            if not await peer.post("sending", (namespace, digest), bool):
                raise TidepoolError(Code.NOT_FOUND, "It is not sending that.")

        with suppress(TidepoolError, TimeoutError):
            while True:
                async with asyncio.timeout(2 * READ_HEDGE_SECONDS):
                    await first_success((partial(hear_from, peer) for peer in self.peers.current()), 0)
                self.awaited_at = time.monotonic()
                if not await self.off_loop(self.disk.lacking, namespace, [digest]):
                    break
        return await self.read(namespace, digest)

    async def is_sending(self, name: str, namespace: Namespace, digest: Digest) -> bool:
        """Whether that large blob was on its way to that broker. If so, it is given a moment to arrive."""
        if delivery := self._deliveries.get((name, namespace, digest)):
            await asyncio.wait([delivery], timeout=READ_HEDGE_SECONDS / 2)
        return delivery is not None

    async def fetch_ahead(self, namespace: Namespace, head: Head, length: int) -> None:
        """Brings in the segments that a peer says lead to `head`, many at a time. Its word is only a hint."""
        if await self.off_loop(self.disk.out_of_sight, namespace, [head.digest]):
            return  # it could not be stored, so neither could they
        question = (namespace, head, length)
        attempts = (partial(peer.post, "chain", question, list[Head]) for peer in self._likeliest_first())
        with suppress(TidepoolError):
            hints = await first_success(attempts, READ_HEDGE_SECONDS)
            await self._fetch_lacking(namespace, [hint.digest for hint in hints if hint.length > length])

    async def refill(self, namespace: Namespace) -> None:
        """Brings in what the others have on that namespace. Raises unless that was all of them."""
        failures = []
        for peer in self.peers.current():
            try:
                theirs = await peer.post("list", namespace, list[Digest])
            except TidepoolError as error:
                failures.append(error)
                continue
            await self._fetch_lacking(namespace, theirs)
            if await self.off_loop(self.disk.lacking, namespace, theirs):
                failures.append(
                    TidepoolError(Code.UNAVAILABLE, f"Not all could be fetched from {peer.name}.")
                )
        if failures:
            raise failures[0]

    async def _fetch_lacking(self, namespace: Namespace, wanted: list[Digest]) -> None:
        lacking = iter(await self.off_loop(self.disk.lacking, namespace, wanted))

        async def fetch() -> None:
            with suppress(TidepoolError):
                for digest in lacking:
                    await self.read(namespace, digest)

        await asyncio.gather(*(fetch() for _ in range(FETCHES_AT_ONCE)))

    def _likeliest_first(self) -> list[Peer]:
        return sorted(self.peers.possible_holders(), key=lambda peer: peer.name != self._last_source)

    async def _recover(
        self, namespace: Namespace, digest: Digest, own_failure: TidepoolError, may_be_lost: bool
    ) -> bytes:
        without = {self.peers.me}

        async def fetch(peer: Peer) -> bytes:
            try:
                return await self._fetch(peer, namespace, digest)
            except TidepoolError as error:
                without.update([peer.name] * (error.code is Code.NOT_FOUND))
                raise

        try:
            blob = await first_success(
                (partial(fetch, peer) for peer in self._likeliest_first()), READ_HEDGE_SECONDS
            )
        except TidepoolError as error:
            voters = self.peers.named_by_leader or self.peers.brokers()
            may_be_lost &= self.salvaged_to not in self.peers.brokers().keys() - without
            if error.code is not Code.NOT_FOUND and not (
                may_be_lost and len(without & voters.keys()) >= majority(voters)
            ):
                raise
            if own_failure.code is not Code.NOT_FOUND:
                raise own_failure from None
            raise TidepoolError(
                Code.NOT_FOUND,
                f"No broker has an intact copy of {digest[:12]} in {namespace}. Unless it was just removed, "
                "an administrator must restore the vault from a backup.",
            ) from None
        try:
            await self.off_loop(self.disk.put, namespace, digest, blob)
        except TidepoolError:
            self._missed(self.peers.me, namespace, -inf)
        return blob

    async def _fetch(self, peer: Peer, namespace: Namespace, digest: Digest) -> bytes:
        blob = await peer.get(namespace, digest)
        await self.off_loop(blobs.decode, digest, blob)
        self._last_source = peer.name
        return blob

    def _note_delivery(self, key: tuple[str, Namespace, Digest], copy: Copy) -> None:
        self._deliveries[key] = copy
        copy.add_done_callback(lambda _: self._deliveries.pop(key, None))


def _no_majority(troubles: list[str]) -> TidepoolError:
    return TidepoolError(Code.UNAVAILABLE, " ".join(["Too few brokers could store it.", *troubles[:1]]))
