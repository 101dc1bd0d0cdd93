"""Bundles of which a job may need only some parts: a sweep's files, and the results of other jobs."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from tidepool.files import blobs
from tidepool.files.blobs import BlobFolder
from tidepool.files.bundle import MAX_ENTRIES, BundleManifest, Entry, Kind, Part, read_index, read_manifest
from tidepool.files.excerpts import Tree
from tidepool.files.items import read_items
from tidepool.files.pack import IMPLIED_DIRECTORY_MODE, Description
from tidepool.files.wire import SMALL_BUNDLE_BYTES, in_batches
from tidepool.host.servers.retry import with_retries
from tidepool.host.servers.vault import Download, NearbySource, VaultClient, for_each
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import Prepare
from tidepool.model.ids import Digest, JobId
from tidepool.model.parents import JobResults, summed
from tidepool.model.spec import Bundle
from tidepool.tasks import in_thread

JOBS_AT_ONCE = 8
BATCHES_AT_ONCE = 2

T = TypeVar("T")


class PartialBundle:
    """An upload, or the results of some jobs that are joined into one bundle here. Describe it before use."""

    def __init__(self, name: Bundle, folder: BlobFolder, vault: VaultClient) -> None:
        self.bundle = self._name = name
        self.blobs = folder
        self.makers: set[JobId] = set()  # the jobs whose results these are
        self._vault = vault
        self._makers: dict[Digest, JobId] | None = None  # of each part of results
        self._tree: Tree | None = None
        self._kept: set[Part] = set()
        self._turn = asyncio.Lock()

    @property
    def kept_bytes(self) -> int:
        return sum(part.size for part in self._kept)

    async def describe_upload(self, order: Prepare) -> None:
        manifest = await self._fetch(order, lambda download: download.index(self.bundle))
        self._kept.update(manifest.index)

    async def describe_results(
        self,
        order: Prepare,
        parent: JobId,
        listing: list[JobResults] | None = None,
        nearby: NearbySource | None = None,
    ) -> None:
        async def describe(download: Download) -> None:
            if self._makers is not None and await in_thread(self._has_index):
                return
            jobs = await self._vault.list_results(order.job, parent) if listing is None else listing
            if summed(jobs) != self._name:
                raise TidepoolError(Code.INVALID, f"the results of {parent} are not those that it was given")
            self.makers |= {each.job for each in jobs}
            await _fetch_indexes(download, {each.job: each.bundle for each in jobs if each.bundle})
            self.bundle, self._makers, kept = await in_thread(_join, jobs, self.blobs)
            self._kept.update(kept)

        await self._fetch(order, describe, nearby)

    async def manifest(self) -> BundleManifest:
        return await in_thread(read_manifest, self.bundle, self.blobs.get)

    async def tree(self) -> Tree:
        async with self._turn:
            self._tree = self._tree or await in_thread(lambda: Tree(read_items(self.bundle, self.blobs.get)))
        return self._tree

    async def keep(self, order: Prepare, parts: Sequence[Part], nearby: NearbySource | None = None) -> None:
        def owner(part: Digest) -> Bundle | JobId:
            return self.bundle if self._makers is None else self._makers[part]

        self._kept.update(parts)
        await self._fetch(order, lambda download: download.parts(parts, owner), nearby)

    async def _fetch(
        self, order: Prepare, work: Callable[[Download], Awaitable[T]], nearby: NearbySource | None = None
    ) -> T:
        download = partial(Download, self._vault.line, order.job, self.blobs, nearby, order.input_rate)
        async with self._turn:
            return await with_retries(order.job, lambda: work(download()))

    def _has_index(self) -> bool:
        if not self.blobs.holds_intact(self.bundle.digest):
            return False
        return all(
            self.blobs.holds_intact(each.digest) for each in read_manifest(self.bundle, self.blobs.get).index
        )


async def _fetch_indexes(download: Download, lacking: dict[JobId, Bundle]) -> None:
    async def whole(batch: list[JobId]) -> None:
        for job in await download.small_results(batch):
            del lacking[job]

    async def index(job: JobId) -> None:
        await download.index(lacking[job], job)

    await for_each(list(in_batches(lacking)), whole, BATCHES_AT_ONCE)
    await for_each(lacking, index, JOBS_AT_ONCE)


def _join(
    listing: Sequence[JobResults], folder: BlobFolder
) -> tuple[Bundle, dict[Digest, JobId], list[Part]]:
    """Indexes and data parts laid end to end are a bundle again.

    Also gives the job that has each part, and the parts that are here already.
    """
    entries: list[Entry] = []
    data, kept = list[Part](), list[Part]()
    makers: dict[Digest, JobId] = {}
    for each in listing:
        index = read_index(each.bundle, folder.get) if each.bundle else []
        if top := each.folder.encode():
            newest = max((entry.mtime_ns for entry in index), default=0)
            index = [
                Entry(top, Kind.DIRECTORY, IMPLIED_DIRECTORY_MODE, newest),
                *(_below(top, e) for e in index),
            ]
        entries += index
        if len(entries) > MAX_ENTRIES:
            raise TidepoolError(Code.INVALID, f"the results that it reads are over {MAX_ENTRIES:,} files")
        if each.bundle:
            manifest = read_manifest(each.bundle, folder.get)
            data += manifest.data
            makers |= {part.digest: each.job for part in manifest.data}
            kept += manifest.index + (manifest.data if each.bundle.size <= SMALL_BUNDLE_BYTES else ())
    description = Description(entries, data)
    for content in description.contents.values():
        folder.put_unsynced(*blobs.encode(content))
    return description.bundle, makers, [*kept, *description.manifest.index]


def _below(folder: bytes, entry: Entry) -> Entry:
    target = folder + b"/" + entry.target if entry.kind is Kind.HARD_LINK else entry.target
    return replace(entry, path=folder + b"/" + entry.path, target=target)
