"""Deleting what the ledger has let go, repairing what has rotted, and emptying the log."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import suppress
from itertools import chain
from typing import NamedTuple, NoReturn, TypeVar

from tidepool.broker.vault.contents import Contents
from tidepool.broker.vault.disk import Damage, Disk
from tidepool.broker.vault.duty_cycle import DutyCycle
from tidepool.broker.vault.leader_client import LeaderClient
from tidepool.broker.vault.namespace import Namespace
from tidepool.broker.vault.questions import AskVerdicts, CollectionVerdict
from tidepool.broker.vault.replicas import Replicas
from tidepool.broker.vault.set_aside import SetAside
from tidepool.broker.vault.write_log import WriteLog
from tidepool.model.errors import Code, TidepoolError

NAMESPACES_IN_A_QUESTION = 500
TURN_SECONDS = 0.02
BETWEEN_SCRUB_TURNS = DutyCycle(factor=30, least_seconds=0, most_seconds=10)

BETWEEN_TURNS = DutyCycle(factor=2, least_seconds=0, most_seconds=0.1)  # of collection, and of the log
# The longer the log, the more saves share each pack's sync, and the more a start replays.
LOG_SECONDS, LONGEST_LOG_SECONDS = 60.0, 300.0
LOG_BYTES = 64 << 20
PACKS_A_SECOND = 50  # synced on average, unless that would make the log too long
LOG_LOOK_SECONDS = 1.0
MEND_SECONDS = 1.0

T = TypeVar("T")

log = logging.getLogger(__name__)


class Collector:
    """Deletes only on the ledger's word, which is never taken back, so it needs no lock against a commit."""

    def __init__(self, replicas: Replicas, contents: Contents, leader_client: LeaderClient) -> None:
        self._replicas = replicas
        self._contents = contents
        self._leader_client = leader_client
        self._set_aside = SetAside(replicas.disk)
        self._trimmed: dict[Namespace, int] = {}  # and the extent that each had then
        self._with_twins: set[Namespace] = set()

    async def round(self) -> None:
        namespaces = await self._replicas.off_loop(
            lambda: tuple(self._replicas.disk.namespaces(_log_unlisted))
        )
        namespaces = await self._replicas.off_loop(self._set_aside.all_but_theirs, namespaces)
        for start in range(0, len(namespaces), NAMESPACES_IN_A_QUESTION):
            batch = namespaces[start : start + NAMESPACES_IN_A_QUESTION]
            answer = await self._leader_client.ask(AskVerdicts(batch))
            verdicts = dict(zip(batch, answer.verdicts, strict=True))
            for namespace in {each for each in batch if verdicts[each].has_twin} - self._with_twins:
                self._with_twins.add(namespace)
                self._replicas.owe_to_all(namespace)
            async for namespace in _in_turns(self._replicas, self._due(verdicts), BETWEEN_TURNS):
                try:
                    await self._apply(namespace, verdicts[namespace])
                except TidepoolError as error:
                    log.warning("Keeping all of %s for now: %s", namespace, error)
        self._replicas.disk.space.collections += 1

    def _due(self, verdicts: dict[Namespace, CollectionVerdict]) -> Iterator[Namespace | None]:
        """One finding for each."""
        for namespace, verdict in verdicts.items():
            yield namespace if verdict.gone or not self._is_trimmed(namespace, verdict) else None

    def _is_trimmed(self, namespace: Namespace, verdict: CollectionVerdict) -> bool:
        if not verdict.final_output or self._set_aside.may_know(namespace.name):
            return True
        try:
            extent = self._replicas.disk.extent(namespace)
        except OSError:
            return False  # trimming it reports the trouble
        if extent != self._trimmed.get(namespace):
            if verdict.gaps or not self._replicas.disk.holds_exactly(
                namespace, verdict.final_output, verdict.results
            ):
                return False
            self._trimmed[namespace] = extent
        return True

    async def _apply(self, namespace: Namespace, verdict: CollectionVerdict) -> None:
        disk, off_loop = self._replicas.disk, self._replicas.off_loop
        if verdict.gone:
            self._trimmed.pop(namespace, None)
            await off_loop(disk.remove, namespace)
        elif verdict.final_output:
            keep, holes = await self._contents.referred_to(
                namespace, verdict.final_output, verdict.results, verdict.gaps
            )
            for digest in await off_loop(disk.lacking, namespace, keep):  # or its pack could not be trimmed
                await _mend(self._replicas, Damage(namespace, digest), logging.DEBUG)
            before = await off_loop(disk.extent, namespace)
            if not holes:  # or sound blobs would go that a mended one leads to
                await off_loop(disk.trim, namespace, keep)
            if await off_loop(disk.extent, namespace) == before:  # or it is seen to again, for a late arrival
                self._trimmed[namespace] = before


async def keep_log_short(replicas: Replicas) -> NoReturn:
    packer = replicas.disk.packer
    while True:
        began = time.monotonic()
        try:
            await _empty_log(replicas)
        except TidepoolError as error:
            log.error("The vault's log could not be emptied: %s", error)
        await asyncio.sleep(LOG_LOOK_SECONDS)
        while not _is_log_due(packer.log, time.monotonic() - began):
            await asyncio.sleep(LOG_LOOK_SECONDS)


def _is_log_due(write_log: WriteLog, age: float) -> bool:
    seconds = min(max(LOG_SECONDS, len(write_log.open_namespaces) / PACKS_A_SECOND), LONGEST_LOG_SECONDS)
    return age >= seconds or write_log.open_bytes >= LOG_BYTES


async def _empty_log(replicas: Replicas) -> None:
    """A long one evenly, over most of the time that it took to fill, unless the next fills faster."""
    write_log, steps = replicas.disk.packer.log, replicas.disk.packer.empty_log()
    rate = max(2 * PACKS_A_SECOND, len(write_log.open_namespaces) / (0.8 * LONGEST_LOG_SECONDS))
    while True:
        began = time.monotonic()
        if not (synced := await replicas.off_loop(_for_a_while, steps)):
            return
        worked = time.monotonic() - began
        is_pressed = write_log.open_bytes > LOG_BYTES / 2
        await asyncio.sleep(BETWEEN_TURNS.after(worked) if is_pressed else len(synced) / rate - worked)


class _Mended(NamedTuple):
    """A namespace after its repair. Once trimmed, new damage may be as large, but leaves fewer blobs."""

    damaged_bytes: int
    blobs: int


async def scrub(
    replicas: Replicas,
    known_damage: dict[Namespace, _Mended] | None = None,
    cycle: DutyCycle = BETWEEN_SCRUB_TURNS,
) -> None:
    """Verify every blob once, and replace a damaged one from another broker.

    Damage stays in a pack until its job is over, so `known_damage` notes what earlier rounds saw to.
    """
    known_damage = {} if known_damage is None else known_damage
    async for damage, bytes_in_pack in _in_turns(replicas, _inspect(replicas.disk, known_damage), cycle):
        if damage not in replicas.disk.lost:
            replicas.disk.damaged.add(damage)
        if await _mend(replicas, damage) and not damage.digest:
            digests = await replicas.off_loop(replicas.disk.digests, damage.namespace)
            known_damage[damage.namespace] = _Mended(bytes_in_pack, len(digests))


async def keep_mending(replicas: Replicas) -> NoReturn:
    while True:
        await asyncio.sleep(MEND_SECONDS)
        await mend(replicas)


async def mend(replicas: Replicas) -> None:
    """One more try at all the damage that anyone has come upon."""
    for damage in replicas.disk.damaged.copy():
        await _mend(replicas, damage, logging.DEBUG)


async def _in_turns(replicas: Replicas, findings: Iterator[T | None], cycle: DutyCycle) -> AsyncIterator[T]:
    """Takes blocking steps off the loop, with rests."""
    while True:
        began = time.monotonic()
        if not (found := await replicas.off_loop(_for_a_while, findings)):
            return
        worked = time.monotonic() - began
        for finding in found:
            if finding is not None:
                yield finding
        await asyncio.sleep(cycle.after(worked))


def _log_unlisted(error: OSError) -> None:
    log.error("Cannot list a folder of namespaces: %s", error)


def _inspect(disk: Disk, known_damage: dict[Namespace, _Mended]) -> Iterator[tuple[Damage, int] | None]:
    """One finding for each file, with the damaged bytes of a pack."""
    vanished = (each for each in disk.census.namespaces() if not disk.has_folder(each))
    for namespace in chain(disk.namespaces(_log_unlisted), vanished):
        try:
            if disk.has_shrunk(namespace):
                yield Damage(namespace, None), 0
            for digest in disk.unpacked(namespace):
                yield (Damage(namespace, digest), 0) if disk.is_damaged(namespace, digest) else None
            for digest in disk.set_aside(namespace):
                yield Damage(namespace, digest), 0
            disk.fill_in_links(namespace)
            damaged_bytes, known = disk.damage_in_pack(namespace), known_damage.get(namespace)
            if not damaged_bytes:
                known_damage.pop(namespace, None)
            elif (
                not known
                or damaged_bytes != known.damaged_bytes
                or len(disk.digests(namespace)) < known.blobs
            ):
                yield Damage(namespace, None), damaged_bytes
        except OSError as error:
            log.error("Cannot check %s: %s", namespace, error)
        yield None


def _for_a_while(findings: Iterator[T]) -> list[T]:
    found, until = [], time.monotonic() + TURN_SECONDS
    for finding in findings:
        found.append(finding)
        if time.monotonic() > until:
            break
    return found


async def _mend(replicas: Replicas, damage: Damage, level: int = logging.ERROR) -> bool:
    """False while another broker may still have what this one lacks."""
    (namespace, digest), disk = damage, replicas.disk
    try:
        await replicas.off_loop(disk.check_namesakes, damage)
        await (replicas.read(namespace, digest) if digest else replicas.refill(namespace))
        is_still_bad = await replicas.off_loop(disk.is_damaged, namespace, digest) if digest else False
        if is_still_bad:  # a read need not store what it has fetched
            raise TidepoolError(Code.UNAVAILABLE, "Its sound copy could not be stored.")
        disk.lost.discard(damage)
    except TidepoolError as error:
        if error.code is not Code.NOT_FOUND:
            log.log(level, "Damage in %s is not mended yet: %s", namespace, error)
            return False
        with suppress(TidepoolError):
            if damage not in disk.lost and await replicas.off_loop(disk.has_folder, namespace):
                log.error("%s", error)
                disk.lost.add(damage)
    if not digest and not replicas.peers.current():
        log.error("Part of %s is torn or rotten, and there is no other broker to replace it.", namespace)
    disk.damaged.discard(damage)
    disk.searched.discard(damage)
    return True
