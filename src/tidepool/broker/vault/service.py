"""One broker's vault: what it will take and give, and its work in the background."""

import asyncio
import logging
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping, Sequence
from contextlib import aclosing
from functools import partial
from typing import Concatenate, ParamSpec, TypeVar

from tidepool.broker.signer import Signer
from tidepool.broker.vault.catch_up import CatchUp
from tidepool.broker.vault.condition import Fullness
from tidepool.broker.vault.contents import Contents
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.duty_cycle import DutyCycle
from tidepool.broker.vault.fetches import Fetches
from tidepool.broker.vault.leader_client import LeaderClient, LocalCore
from tidepool.broker.vault.levels import ANSWER_SECONDS, Levels
from tidepool.broker.vault.namespace import Namespace, Write
from tidepool.broker.vault.peers import Lines, Peer, VaultPeers
from tidepool.broker.vault.questions import (
    Answer,
    Authenticate,
    Brokers,
    FinishInputs,
    Grant,
    OpenCheckpoint,
    Question,
)
from tidepool.broker.vault.replicas import Replicas
from tidepool.broker.vault.upkeep import Collector, keep_log_short, keep_mending, scrub
from tidepool.broker.vault.uploads import Uploads, offered_manifest
from tidepool.files import blobs, segments, wire
from tidepool.files.bundle import parse_manifest, read_part
from tidepool.files.wire import LARGE_BLOB_BYTES, SMALL_BUNDLE_BYTES, Wanted
from tidepool.model.data import FetchView
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address, CampusName, Digest, HostName, JobId, UserName
from tidepool.model.job import Gap, Head, ResultsReceipt, SegmentReceipt, Stream
from tidepool.model.spec import Bundle
from tidepool.net.calls import Reach

OUTPUT_PART_BYTES = 1 << 20  # reading stops at the first segment that reaches this
OUTPUT_READS = 128  # at once. In a longer queue, readers would give up before their turn, and come again.
QUICK_CHECK_BYTES = 64 << 10  # verified in less time than it takes to wake a thread
BETWEEN_COLLECTIONS = DutyCycle(factor=20, least_seconds=15, most_seconds=120)
BETWEEN_SCRUBS = DutyCycle(factor=0, least_seconds=15, most_seconds=15)  # a scrub rests as it goes

P = ParamSpec("P")
T = TypeVar("T")

log = logging.getLogger(__name__)


class Vault:
    def __init__(
        self, disk: Disk, name: str, signer: Signer, local_core: Reach[LocalCore], lines: Lines
    ) -> None:
        self._signer = signer
        self._brokers: Mapping[str, Address] = {}
        self.peers = VaultPeers(name, lambda: self._brokers, lines)
        self.leader_client = LeaderClient(local_core, self.peers)
        self.catch_up = CatchUp(name)
        self.replicas = Replicas(disk, self.peers, self.catch_up.missed)
        self._levels = Levels(self.replicas, self.catch_up)
        self._output_reads = 0
        self._contents = Contents(self.replicas)
        self._uploads = Uploads(self.replicas, self._contents, self.ask)
        self._fetches = Fetches(self.replicas, self._uploads, self.ask)
        self.collector = Collector(self.replicas, self._contents, self.leader_client)

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.catch_up.run(self.replicas))
                tasks.create_task(_repeat(self.collector.round, BETWEEN_COLLECTIONS))
                tasks.create_task(self.peers.uplinks.keep_shares(self.leader_client.shares))
                tasks.create_task(_repeat(partial(scrub, self.replicas, {}), BETWEEN_SCRUBS))
                tasks.create_task(self._fetches.run())
                tasks.create_task(keep_mending(self.replicas))
                tasks.create_task(self.replicas.disk.condition.run())
                tasks.create_task(keep_log_short(self.replicas))
        finally:
            await self.close()

    async def close(self) -> None:
        await self.leader_client.close()
        await self._levels.close()
        await self.replicas.close()

    async def ping_secret(self, host: str) -> str:
        return self._signer.ping_secret(host)

    async def learn_brokers(self, brokers: Mapping[str, Address]) -> frozenset[str]:
        """Takes every current broker, this one too. Returns those known to have all that this one has."""
        self._brokers = brokers
        return (
            frozenset(name for name in brokers if self.catch_up.is_level(name))
            - self.replicas.copier.overdue()
        )

    async def fills(self, answering: set[str], sources: Sequence[str] = ()) -> tuple[str, tuple[str, ...]]:
        """Takes the brokers that answer, and those yet to fill it. Gives its run, and those it has filled."""
        self.replicas.answering, self.catch_up.sources = answering, sources
        return self.catch_up.run_id, self.catch_up.filled_runs()

    async def disk_trouble(self, others_can_serve: bool) -> str:
        """What keeps this broker from storing files, if anything. A failed disk gives way if it can."""
        disk, name = self.replicas.disk, self.peers.me
        failure = disk.condition.failure and f"The disk of {name} {disk.condition.failure}. Check it."
        self.replicas.give_way(failure if others_can_serve else "")
        if not failure and disk.condition.fullness is Fullness.FULL:
            return f"The disk of {name} is full, but for the ledger's reserve. Remove jobs, or free space."
        return failure

    async def health(self, age: float = 0.0, brokers: Sequence[str] = ()) -> tuple[list[str], list[str]]:
        """The brokers that lack what this one had `age` seconds ago, as in `hand_over`, and warnings."""
        lost = {each.namespace for each in self.replicas.disk.lost.copy()}
        warning = (  # anyone may read it, so it names no user or job
            f"No broker has a sound copy of part of {len(lost):,} of the pool's jobs and uploads. "
            "Check the disks. This broker's log names them."
        )
        return [*self._unknown(brokers), *await self._levels.lagging(age)], [warning] if lost else []

    async def has_yet_to_read(self, token: str, age: float) -> bool:
        """Whether it has yet to verify all its files, as of `age` seconds ago. Only for administrators."""

        async def read() -> bool:
            try:
                await self.ask(Authenticate(token, needs_admin=True))
                return not await self._levels.reads_all(moment)
            except TidepoolError as error:
                return error.code not in (Code.FORBIDDEN, Code.UNAUTHENTICATED)

        moment = time.monotonic() - age
        # If a slow leader outlasts the caller's patience, the next call finds the reading done.
        return not self._levels.read_through.covers(moment) and await asyncio.shield(read())

    async def hand_over(self, leaver: str, brokers: list[str]) -> list[str]:
        """As `Levels.hand_over`. Of `brokers`, one that this vault has not heard of lags too."""
        return [*self._unknown(brokers), *await self._levels.hand_over(leaver)]

    def _unknown(self, brokers: Sequence[str]) -> set[str]:
        return set(brokers) - self.peers.brokers().keys()

    async def hand_over_everywhere(self, leaver: str) -> list[str]:
        """Any broker may have acknowledged a write that only `leaver` has. Gives those that lag."""

        async def ask(peer: Peer) -> list[str]:
            try:
                async with asyncio.timeout(1.5 * ANSWER_SECONDS):
                    return await peer.post("hand-over", (leaver, sorted(self.peers.brokers())), list[str])
            except TimeoutError:
                return [peer.name]
            except TidepoolError as error:
                if error.code is Code.NOT_FOUND:
                    raise TidepoolError(
                        Code.CONFLICT, f"Upgrade {peer.name} before you revoke a broker that is running."
                    ) from None
                return [peer.name]

        answers = await asyncio.gather(self._levels.hand_over(leaver), *map(ask, self.peers.current()))
        return sorted({name for answer in answers for name in answer})

    async def vouch(self, listing: list[tuple[Namespace, list[Digest]]]) -> list[list[Digest]]:
        return [await self.replicas.vouch(*line) for line in listing]

    async def ask(self, question: Question) -> Answer:
        """Of whichever broker leads."""
        return await self.leader_client.ask(question)

    async def grant(self, question: Question) -> tuple[Grant, Brokers]:
        answer = await self.ask(question)
        assert answer.grant is not None
        return answer.grant, answer.brokers

    async def is_near(self, campus: CampusName) -> bool:
        """Whether it is known to be this broker's own."""
        return self.peers.uplinks.is_near(campus)

    async def await_room_to_send(self, campus: CampusName, size: int) -> None:
        await self.peers.uplinks.send(campus, size)

    async def await_room_to_receive(self, campus: CampusName, size: int) -> None:
        await self.peers.uplinks.receive(campus, size)

    async def waits_for_links(self) -> bool:
        return self.peers.uplinks.is_holding_back or time.monotonic() < self.replicas.awaited_at + 1

    async def is_sending(self, broker: str, namespace: Namespace, digest: Digest) -> bool:
        return await self.replicas.is_sending(broker, namespace, digest)

    async def run_id(self) -> str:
        return self.catch_up.run_id

    async def on_disk(
        self, work: Callable[Concatenate[Disk, P], T], /, *args: P.args, **kwargs: P.kwargs
    ) -> T:
        return await self.replicas.off_loop(work, self.replicas.disk, *args, **kwargs)

    async def store(self, writes: list[Write]) -> list[str]:
        """For another broker. What went wrong with each, if anything."""
        troubles = await asyncio.gather(*map(self.replicas.copier.store, writes))
        for write in writes:
            self.catch_up.received(write.namespace)
        return troubles

    async def read_ledger_file(self, namespace: Namespace) -> bytes:
        return await self.replicas.read(namespace, namespace.upload[0])

    async def write_ledger_file(self, namespace: Namespace, blob: bytes, brokers: Brokers) -> None:
        """To every one of `brokers`, since no leader can do without it."""
        await self.replicas.write(Write(namespace, {namespace.upload[0]: blob}), brokers, to_all=True)

    async def output_part(
        self, user: UserName, job: JobId, head: Head, offset: int, in_gap: bool = False
    ) -> bytes:
        """The first megabyte or so of `read_output`."""
        part = bytearray()
        try:
            async with aclosing(self.read_output(user, job, head, offset, in_gap)) as pieces:
                async for piece in pieces:
                    part += piece
                    if len(part) >= OUTPUT_PART_BYTES:
                        break
        except TidepoolError:
            if not part:  # or the next read meets it
                raise
        return bytes(part)

    async def require_join(self, user: UserName, job: JobId, gap: Gap) -> None:
        """A save that was given back may come from another history than the output before it."""
        if not await self._contents.extends(Namespace.of_job(user, job), gap.after, gap.before):
            raise TidepoolError(Code.NOT_FOUND, "No output joins the two ends of the gap.")

    async def read_output(
        self, user: UserName, job: JobId, head: Head, offset: int, in_gap: bool = False
    ) -> AsyncGenerator[bytes, None]:
        """The verified bytes from `offset` to `head`, which must be a committed head of that user's job."""
        if self._output_reads >= OUTPUT_READS:
            raise TidepoolError(Code.OVERLOADED, "Too much output is being read at once. Try again shortly.")
        self._output_reads += 1
        try:
            async for piece in self._contents.output(Namespace.of_job(user, job), head, offset, in_gap):
                yield piece
        finally:
            self._output_reads -= 1

    async def read_bundle_blob(self, grant: Grant, digest: Digest) -> bytes:
        """Only the granted bundle is served, and never what a stale instance left on the same namespace."""
        bundle = _bundle_of(grant)
        size = (
            0 if digest == bundle.digest else await self._size_of_part(grant.namespace, bundle.digest, digest)
        )
        read = self.replicas.read_large if size > LARGE_BLOB_BYTES else self.replicas.read
        return await read(grant.namespace, digest)

    async def read_small_bundles(self, questions: list[Question]) -> list[dict[Digest, bytes]]:
        """Each granted bundle's blobs, if it is small, all here, and fits the answer. Otherwise none."""
        grants = [grant for grant, _ in await asyncio.gather(*map(self.grant, questions))]
        room = wire.BATCH_BYTES

        def read(grant: Grant) -> dict[Digest, bytes]:
            nonlocal room
            bundle, get = _bundle_of(grant), partial(self.replicas.disk.get, grant.namespace)
            if bundle.size > SMALL_BUNDLE_BYTES:
                return {}
            try:
                manifest = get(bundle.digest)
                parts = parse_manifest(bundle.digest, manifest).parts
                if (size := len(manifest) + sum(parts.values())) > room:
                    return {}
                room -= size
                return {bundle.digest: manifest} | {digest: get(digest) for digest in parts}
            except TidepoolError:
                return {}  # asking for each blob brings it from another broker

        return await self.replicas.off_loop(lambda: list(map(read, grants)))

    async def put_segment(
        self, grant: Grant, brokers: Brokers, stream: Stream, digest: Digest, blob: bytes, other_length: int
    ) -> SegmentReceipt:
        """Output may pass the quota by the job's disk limit: the save then commits it and holds the job."""
        before, after = segments.ends_of(digest, blob)
        if after.length - before.length <= QUICK_CHECK_BYTES:
            blobs.decode(digest, blob)
        else:
            await self.replicas.off_loop(blobs.decode, digest, blob)
        uncommitted = after.length + other_length - grant.committed
        _require_room("The job's output", uncommitted, grant.room + grant.disk)
        await self.replicas.write(
            Write(grant.namespace, {digest: blob}), brokers, continues=before.length + grant.committed > 0
        )
        return self._signer.segment(grant.namespace.name, stream, before, after, grant.series)

    async def offer_results(
        self, grant: Grant, brokers: Brokers, digest: Digest, blob: bytes, output_length: int
    ) -> Wanted:
        manifest = await self.replicas.off_loop(offered_manifest, digest, blob)
        _require_room_for_results(grant, manifest.size, output_length)
        if parts := await self._uploads.lacking(grant.namespace, brokers, digest, blob, manifest):
            return Wanted(parts)
        return Wanted(
            (), self._signer.results(grant.namespace.name, Bundle(digest, manifest.size), grant.series)
        )

    async def put_small_results(
        self, grant: Grant, brokers: Brokers, digest: Digest, message: bytes, output_length: int
    ) -> ResultsReceipt:
        """`message` has the manifest and every part, so no broker needs to be asked what it lacks."""
        given = wire.parse_binary(message, dict[Digest, bytes])
        bundle = await self.replicas.off_loop(_check_small_bundle, digest, given)
        _require_room_for_results(grant, bundle.size, output_length)
        await self.replicas.write(Write(grant.namespace, given), brokers, continues=output_length > 0)
        return self._signer.results(grant.namespace.name, bundle, grant.series)

    async def put_results_part(
        self, grant: Grant, brokers: Brokers, bundle: Digest, digest: Digest, blob: bytes, output_length: int
    ) -> None:
        size, _ = await self._contents.manifest(grant.namespace, bundle)
        _require_room_for_results(grant, size, output_length)
        await self.put_part(grant.namespace, brokers, bundle, digest, blob)

    async def offer_inputs(
        self, token: str, digest: Digest, blob: bytes, as_user: UserName | None = None
    ) -> Wanted:
        return Wanted((await self._uploads.offer(token, as_user, digest, blob)).wanted)

    async def fetch(self, token: str, as_user: UserName | None, key: str, url: str, head: str) -> FetchView:
        return await self._fetches.poll(token, as_user, key, url, head)

    async def copy_part(self, source: Grant, target: Grant, brokers: Brokers, digest: Digest) -> None:
        """From one upload to another of the same user's."""
        blob = await self.read_bundle_blob(source, digest)
        await self.put_part(target.namespace, brokers, target.namespace.upload[0], digest, blob)

    async def offer_checkpoint(
        self, host: HostName, job: JobId, digest: Digest, blob: bytes, root: Digest = ""
    ) -> Wanted:
        manifest = await self.replicas.off_loop(offered_manifest, digest, blob)
        grant, brokers = await self.grant(OpenCheckpoint(host, job, Bundle(digest, manifest.size), root))
        parts = await self._uploads.lacking(grant.namespace, brokers, digest, blob, manifest)
        if not parts:
            if grant.label:
                await self.replicas.write(Write(grant.namespace, dict([blobs.encode(grant.label)])), brokers)
            await self.ask(FinishInputs(grant.namespace))
        return Wanted(parts)

    async def put_part(
        self, namespace: Namespace, brokers: Brokers, bundle: Digest, digest: Digest, blob: bytes
    ) -> None:
        """Only what the manifest names is taken, at the size that the quota was charged for."""
        size = await self._size_of_part(namespace, bundle, digest)
        if len(await self.replicas.off_loop(blobs.decode, digest, blob)) != size:
            raise TidepoolError(Code.INVALID, "The part is not of the size that its manifest states.")
        await self.replicas.write(Write(namespace, {digest: blob}), brokers)

    async def _size_of_part(self, namespace: Namespace, bundle: Digest, digest: Digest) -> int:
        _, parts = await self._contents.manifest(namespace, bundle)
        if digest not in parts:
            raise TidepoolError(Code.NOT_FOUND, "The bundle has no such part.")
        return parts[digest]


def _bundle_of(grant: Grant) -> Bundle:
    if grant.bundle is None:
        raise TidepoolError(Code.NOT_FOUND, "The job has no results. `tidepool status` says why.")
    return grant.bundle


def _check_small_bundle(digest: Digest, given: dict[Digest, bytes]) -> Bundle:
    manifest = offered_manifest(digest, given.get(digest, b""))
    if not wire.fits_one_request(manifest):
        raise TidepoolError(Code.TOO_LARGE, "Results of this size must be offered, and sent part by part.")
    if given.keys() != {digest, *manifest.parts}:
        raise TidepoolError(Code.INVALID, "The blobs are not the ones that their manifest names.")
    for part in manifest.index + manifest.data:
        read_part(part, given.__getitem__)
    return Bundle(digest, manifest.size)


def _require_room_for_results(grant: Grant, size: int, output_length: int) -> None:
    _require_room("The job's results and output", size + max(0, output_length - grant.committed), grant.room)


def _require_room(what: str, needed: int, room: int) -> None:
    if needed > room:
        raise TidepoolError(
            Code.OVER_QUOTA,
            f"{what} would pass its owner's quota by {needed - room:,} bytes. Remove finished jobs, or ask "
            "an administrator for a larger quota.",
        )


async def _repeat(work: Callable[[], Awaitable[None]], cycle: DutyCycle) -> None:
    took = 0.0
    while True:
        await asyncio.sleep(cycle.after(took))
        began = time.process_time()  # or a pause, or a wait for a leader, would count as work
        try:
            await work()
            took = time.process_time() - began
        except TidepoolError as error:
            log.info("The vault's upkeep will be tried again: %s", error)
