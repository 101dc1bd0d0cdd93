"""The vault's files that a ledger refers to. A backup gathers them as a wiped broker would: by reading."""

import asyncio
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from typing import NamedTuple

import aiohttp

from tidepool.broker.core import BrokerCore
from tidepool.broker.core.schema import Inputs, LedgerRows, Table
from tidepool.broker.ledger.interface import Record
from tidepool.broker.signer import Signer
from tidepool.broker.vault.contents import Contents
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace
from tidepool.broker.vault.peers import Lines, VaultPeers
from tidepool.broker.vault.replicas import Replicas
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address, JobId
from tidepool.model.job import Gap, JobRecord, Output
from tidepool.model.limits import MAX_PAGE
from tidepool.model.spec import Bundle
from tidepool.model.units import format_size
from tidepool.model.views import JobPage, JobView
from tidepool.node.folder import PoolKeys

NAMESPACES_AT_ONCE = 8


class Need(NamedTuple):
    namespace: Namespace
    output: Output
    bundle: Bundle | None
    gaps: tuple[Gap, ...] = ()


class Found(NamedTuple):
    """Of one need."""

    size: int
    lost: frozenset[str]  # blobs, as `Backup.lacking` names them
    in_gaps: frozenset[str]  # lost too, but in output that a restore is known to have missed


class Inventory:
    """What a ledger holds, as a leader would show it."""

    def __init__(self, records: list[Record], keys: PoolKeys) -> None:
        self.core = BrokerCore(records, "backup", Signer(*keys.secrets), now=0.0, wall=0.0)
        self.needs: list[Need] = []
        self.only_partial: set[Need] = set()  # of jobs that were cut short, and had printed nothing
        self.of_jobs: dict[JobId, Need] = {}
        self.last_event_at = 0.0  # the latest submission, save or end
        for job in self._jobs():
            self.last_event_at = max(self.last_event_at, *_times_of(job))
            if job.output != Output() or _files_of(job):
                record = job if isinstance(job, JobRecord) else self.core.storage.for_owner(job.user, job.id)
                need = Need(
                    Namespace.of_job(job.user, record.files_under), job.output, _files_of(job), job.gaps
                )
                self.needs.append(need)
                self.of_jobs[job.id] = need
                if job.output == Output() and not job.results:
                    self.only_partial.add(need)
        for name, inputs in LedgerRows(records).rows(Table.INPUTS, Inputs):
            if inputs.whole:
                namespace = Namespace.of_inputs(name.partition("/")[0], inputs.bundle.digest, inputs.number)
                self.needs.append(Need(namespace, Output(), inputs.bundle))

    def _jobs(self) -> Iterator[JobView | JobRecord]:
        reports = self.core.reports
        for user in self.core.accounts.names():
            for job in _paged(partial(reports.jobs, user)):
                if job.counts is None:
                    yield job
                else:
                    yield from reports.recorded_tasks(user, job.id)


def by_namespace(needs: Iterable[Need]) -> dict[Namespace, list[Need]]:
    """A job shares its own with its twins."""
    grouped: dict[Namespace, list[Need]] = {}
    for need in needs:
        grouped.setdefault(need.namespace, []).append(need)
    return grouped


def _paged(read: Callable[..., JobPage]) -> Iterator[JobView]:
    after: JobId | None = None
    while True:
        page = read(after=after, limit=MAX_PAGE)
        yield from page.jobs
        if (after := page.next) is None:
            return


class Reader:
    """Reads a backup's vault, which verifies it. What is missing or damaged is fetched from `brokers`."""

    def __init__(
        self,
        disk: Disk,
        session: aiohttp.ClientSession,
        brokers: Mapping[str, Address],
        voters: Mapping[str, Address],
        salvaged_to: str = "",
    ) -> None:
        self.disk = disk
        self.found: dict[Need, Found] = {}
        self._replicas = Replicas(
            self.disk, VaultPeers("", lambda: brokers, Lines(session)), self._not_stored
        )
        self._replicas.peers.named_by_leader = voters
        self._replicas.salvaged_to = salvaged_to
        self._contents = Contents(self._replicas)

    async def read(self, needs: Iterable[Need], copy_to: Disk | None = None) -> dict[Need, TidepoolError]:
        """Returns those of which it could not find out what there is."""
        unread = (need for need in needs if need not in self.found or self.found[need].lost)
        failures: dict[Need, TidepoolError] = {}

        async def work() -> None:
            for need in unread:
                try:
                    self.found[need] = await self._read_one(need, copy_to)
                except TidepoolError as error:
                    failures[need] = error

        await asyncio.gather(*(work() for _ in range(NAMESPACES_AT_ONCE)))
        return failures

    async def hides(self, need: Need, earlier: Need) -> bool:
        """Whether a hole in a job's output keeps out of reach some that an earlier ledger leads to."""
        namespace = need.namespace
        now, holes = await self._contents.referred_to(namespace, need.output, None, need.gaps)
        then, _ = await self._contents.referred_to(namespace, earlier.output, None, earlier.gaps)
        return bool(holes and then - now)

    def remove_others(self, needs: Iterable[Need]) -> None:
        self.disk.keep_only({need.namespace for need in needs})

    async def trim(self, namespace: Namespace, needs: list[Need]) -> None:
        """Not if it has a hole, behind which anything may be wanted."""
        referred = [await self._contents.referred_to(*need) for need in needs]
        if not any(holes for _, holes in referred):
            self.disk.trim(namespace, {digest for digests, _ in referred for digest in digests})

    async def read_ledger_file(self, name: str) -> bytes:
        namespace = Namespace.of_ledger_file(name)
        return await self._replicas.read(namespace, namespace.upload[0])

    async def aclose(self) -> None:
        await self._replicas.close()

    async def _read_one(self, need: Need, copy_to: Disk | None) -> Found:
        namespace, off_loop, size = need.namespace, self._replicas.off_loop, 0
        digests, holes = await self._contents.referred_to(*need)
        lost = {hole.digest for hole in holes if not hole.is_in_gap}
        for digest in digests:
            try:
                blob = await self._replicas.read(namespace, digest)
            except TidepoolError as error:
                if error.code is not Code.NOT_FOUND:
                    raise
                lost.add(digest)
                if copy_to and (remains := await off_loop(self.disk.remains, namespace, digest)):
                    await off_loop(copy_to.keep_remains, namespace, digest, remains)
                continue
            if copy_to:
                await off_loop(copy_to.put, namespace, digest, blob)
            size += len(blob)
        in_gaps = (hole.digest for hole in holes if hole.is_in_gap)
        return Found(
            size, *(frozenset(f"{namespace}/{digest}" for digest in each) for each in (lost, in_gaps))
        )

    def _not_stored(self, _name: str, _namespace: Namespace, _began: float) -> None:
        why = "The backup's disk is full, or cannot be written."
        if reserve := self.disk.reserve:
            why += f" {format_size(reserve)} of it must stay free for the broker."
        raise TidepoolError(Code.UNFIT_MACHINE, why)


def _times_of(job: JobView | JobRecord) -> list[float]:
    if isinstance(job, JobRecord):
        return [job.saved.at if job.saved else 0.0]
    return [job.submitted_at, job.saved_at or 0.0, job.ended_at or 0.0]


def _files_of(job: JobView | JobRecord) -> Bundle | None:
    return job.results or (job.partial if isinstance(job, JobView) else None)
