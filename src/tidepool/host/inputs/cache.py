"""A cache of jobs' inputs, software and data, filled from nearby hosts or else from the vault."""

import asyncio
import errno
import random
import time
from collections import Counter, OrderedDict
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, ExitStack, asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from math import inf
from pathlib import Path
from typing import NamedTuple
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from tidepool.checkpoint.errors import NoCopy
from tidepool.checkpoint.restore.bundled import BundledFiles, unless_virtual
from tidepool.checkpoint.tree import remove_tree
from tidepool.drivers.sandbox.software_links import laid_entries, lay_links
from tidepool.files.blobs import DAMAGED_SUFFIX, BlobFolder
from tidepool.files.bundle import Entry, read_index, read_manifest
from tidepool.files.unpack import unpack
from tidepool.host.inputs.kept import KeptBundles
from tidepool.host.inputs.opened_files import Pids
from tidepool.host.inputs.own_inputs import OwnInputs
from tidepool.host.inputs.partial_bundles import PartialBundle
from tidepool.host.inputs.remade_parts import RemadeParts
from tidepool.host.inputs.shared_inputs import SharedInputs
from tidepool.host.inputs.unpacked import Unpacked, disk_for, disk_of
from tidepool.host.servers.retry import with_retries
from tidepool.host.servers.vault import VaultClient
from tidepool.host.tasks import Spawn
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import UNGRANTED_RATE, Prepare, ShareInputs
from tidepool.model.ids import Digest, JobId
from tidepool.model.rows import spec_for
from tidepool.model.spec import DATA_ENTRY, Bundle
from tidepool.model.units import format_size
from tidepool.tasks import in_thread

MAX_BUNDLES = 256
MAKERS_AT_ONCE = 4
# An unused bundle stays ten minutes, and longer if it is dear to fetch: six hours more for each GiB.
KEEP_SECONDS = 600.0
KEEP_SECONDS_A_BYTE = 6 * 3600 / 2**30
# Data of this size is kept only unpacked, and in reflinks if it can be. See journal/one-copy-of-data.md.
LARGE_DATA_BYTES = 16 << 20


class OverDiskLimit(TidepoolError):
    """A job's files cannot be unpacked within its `disk`."""


class Mounts(NamedTuple):
    software: Path | None
    data: dict[str, Path]
    excess: int = 0  # what their files take beyond the spec's `extra_disk`
    folders: tuple[tuple[Bundle, Unpacked], ...] = ()
    container: Path | None = None


@dataclass
class _Cached:
    size: int
    blobs: BlobFolder
    partial: PartialBundle
    users: int = 0
    kept_until: float = 0.0
    idle: list[Unpacked] = field(default_factory=list)  # software or data that no job has just now
    used_by: dict[JobId, None] = field(default_factory=dict)  # and not known to be removed; the latest last
    mounted_by: set[JobId] = field(default_factory=set)
    excess: int = 0  # as in `Mounts`
    unpacked: int = 0  # how often
    folders: list[Unpacked] = field(default_factory=list)  # that are left of those, lent or idle
    remade: RemadeParts | None = None  # once its packed data has been dropped
    stocked_until: float = 0.0  # it was fetched ahead for a job whose first copy may be yet to come
    stays_packed: bool = False  # as it is somebody's inputs too
    lingers_until: float = 0.0  # software outlasts its jobs' removal, as a workflow removes each step's
    unpacking: asyncio.Lock = field(default_factory=asyncio.Lock)
    filling: asyncio.Lock = field(default_factory=asyncio.Lock)

    @property
    def folder_bytes(self) -> int:
        return self.partial.bundle.size + self.excess

    @property
    def paths(self) -> list[Path]:
        return [each.folder for each in self.folders]


class Inputs:
    def __init__(
        self,
        folder: Path,
        vault: VaultClient,
        spawn: Spawn,
        on_damage: Callable[[str], None] = lambda _: None,
        lent_disk: float = inf,
        shared: SharedInputs | None = None,
        kept: KeptBundles | None = None,
    ) -> None:
        self._kept = kept
        self._shared = shared
        self._lent_disk = lent_disk
        self._on_damage = on_damage
        self._folders = (folder / str(number) for number in count())  # never one that is being deleted
        self._vault = vault
        self._spawn = spawn
        self._cached: OrderedDict[Digest, _Cached] = OrderedDict()  # least recently used first
        self._checking: WeakKeyDictionary[Unpacked, asyncio.Lock] = WeakKeyDictionary()

    async def unpack(self, order: Prepare, directory: Path) -> None:
        if order.spec.excerpts and not order.spec.resume:
            await self._unpack_with_excerpts(order, directory)
        elif bundle := order.spec.first_files:
            async with self._using(order.job, bundle) as cached:
                await self._download(order, bundle, cached)
                if not order.spec.resume:  # which has fitted before, and may be an end that never starts
                    taken = await in_thread(disk_for, bundle, cached.blobs.get)
                    _require_room(order, taken - bundle.size, "inputs")
                # Only a job that has the whole offer is let in without the room to have them twice.
                if 2 * bundle.size + order.spec.extra_disk > self._lent_disk and cached.users == 1:
                    async with cached.filling:
                        await in_thread(_unpack_and_drop, bundle, cached.blobs, directory)
                else:
                    await in_thread(unpack, bundle, cached.blobs.get, directory)
        if (links := order.spec.software_links) and not order.spec.resume:
            await in_thread(lay_links, links, directory, order.spec.work)

    async def _unpack_with_excerpts(self, order: Prepare, directory: Path) -> None:
        async with OwnInputs(order, self._vault, partial(self._using_part, order.job)) as own:
            if shared := order.spec.inputs:  # which nearby hosts may have
                await self._download(
                    order, shared, await own.enter_async_context(self._using(order.job, shared))
                )
            items = await own.items()
            taken, limit = disk_of(item.entry for item in items), order.record.needs.disk
            if taken > limit:
                raise OverDiskLimit(Code.TOO_LARGE, f"its inputs take {format_size(taken)}")
            await own.unpack(items, directory)

    async def with_row(self, order: Prepare) -> Prepare:
        """For a job of a sweep, with the values of its row filled in."""
        if order.spec.table is None:
            return order
        if (row := order.row) is None:
            async with OwnInputs(order, self._vault, partial(self._using_part, order.job)) as own:
                row = await own.row(order.spec.table)
        return replace(order, spec=spec_for(order.spec, row), row=row)

    @asynccontextmanager
    async def snapshot(self, order: Prepare, bundle: Bundle, directory: Path) -> AsyncIterator[BundledFiles]:
        """Unpacks an exported snapshot, and lends its virtual files, which stay packed."""
        async with self._using(order.job, bundle) as cached:
            await self._download(order, bundle, cached)
            await in_thread(unpack, bundle, cached.blobs.get, directory, rename=unless_virtual)
            yield await in_thread(BundledFiles, bundle, cached.blobs.get)

    @asynccontextmanager
    async def mounts(self, order: Prepare) -> AsyncIterator[Mounts]:
        """Lends the job's software and data. It has the folders alone, or jobs would share locks."""
        spec, excess, folders = order.spec, 0, {}
        async with AsyncExitStack() as lent:
            for bundle in spec.mounted:
                cached = await lent.enter_async_context(self._using(order.job, bundle, is_mounted=True))
                if self._kept and order.record.saved and not cached.unpacked:
                    await in_thread(self._kept.bring_back, order.job, bundle.digest, cached.blobs.path)
                folders[bundle] = await self._unpacked(order, bundle, cached, excess)
                lent.callback(self._take_back, cached, folders[bundle])
                if bundle in (spec.software, spec.root) and not spec.campuses:
                    lent.callback(_let_linger, cached)
                if order.stock_seconds and not order.record.saved:
                    cached.stocked_until = time.monotonic() + KEEP_SECONDS
                excess += cached.excess
            data = {name: data_in(folders[bundle].folder) for name, bundle in spec.data.items()}
            data |= {job: folders[spec.gathered[job]].folder for job in spec.job_data}
            software = folders[spec.software].folder if spec.software else None
            container = folders[spec.root].folder if spec.root else None
            yield Mounts(software, data, excess, tuple(folders.items()), container)

    async def require_intact(self, job: JobId, mounts: Mounts, *, on_disk: bool, pids: Pids = list) -> None:
        """Call after a capture or the job's end, and before believing either.

        `on_disk` is for a job that may have read from a disk, and so past the page cache.
        """
        asked_at = time.monotonic()
        for _, files in mounts.folders:
            async with self._checking.setdefault(files, asyncio.Lock()):
                files.pids = pids
                if not await self._is_intact(job, files, asked_at, is_in_use=True, on_disk=on_disk):
                    raise OSError(errno.EIO, "Its software or data was damaged on this host")

    async def _is_intact(
        self, job: JobId, files: Unpacked, asked_at: float, is_in_use: bool = False, on_disk: bool = False
    ) -> bool:
        if not files.is_damaged:
            if on_disk:  # first, since a rotten page that has just left the cache would compare equal
                await in_thread(files.compare_with_disk, asked_at)
            await in_thread(files.check, asked_at, is_in_use)
            if files.is_damaged:
                self._on_damage(f"the unpacked software or data of job {job}")
        return not files.is_damaged

    async def _unpacked(self, order: Prepare, bundle: Bundle, cached: _Cached, excess: int) -> Unpacked:
        is_large = bundle.size >= LARGE_DATA_BYTES and bundle in order.spec.data.values()
        async with cached.unpacking:
            if not (files := await self._idle_folder(order, bundle, cached, excess)):
                await self._download(order, bundle, cached)
                taken = await in_thread(disk_for, cached.partial.bundle, cached.blobs.get)
                cached.excess = max(taken + await in_thread(_packed_bytes, cached.blobs) - 2 * bundle.size, 0)
                _require_room(order, excess + cached.excess, "software and data")
                folder = cached.blobs.path / f"files{cached.unpacked or ''}"
                twin = cached.paths[0] if is_large and cached.folders else None
                files = await in_thread(Unpacked, cached.partial.bundle, cached.blobs.get, folder, twin)
                cached.unpacked += 1
                cached.folders.append(files)
                cached.size += cached.folder_bytes
                if is_large:
                    self._spawn(self._drop_packed(cached))
            cached.mounted_by.add(order.job)
            if self._shared:
                self._shared.has_arrived(order, bundle.digest)
            return files

    async def _drop_packed(self, cached: _Cached) -> None:
        async with cached.unpacking, cached.filling:
            with suppress(TidepoolError, OSError):  # it may have been evicted meanwhile
                if not cached.stays_packed:
                    cached.remade = cached.remade or await in_thread(
                        RemadeParts, cached.partial.bundle, cached.blobs
                    )
                    await in_thread(cached.remade.drop_packed)

    async def _idle_folder(
        self, order: Prepare, bundle: Bundle, cached: _Cached, excess: int
    ) -> Unpacked | None:
        while cached.idle:
            _require_room(order, excess + cached.excess, "software and data")
            files, asked_at = cached.idle.pop(), time.monotonic()
            with ExitStack() as unless_lent:
                unless_lent.callback(self._take_back, cached, files)
                if not files.is_trusted(asked_at):
                    await self._download(order, bundle, cached, only_index=True)
                if order.record.saved and files.is_large:  # a restore waits only for its change times
                    asked_at = -inf
                async with self._checking.setdefault(files, asyncio.Lock()):
                    if await self._is_intact(order.job, files, asked_at):
                        unless_lent.pop_all()
                        return files
        return None

    def _take_back(self, cached: _Cached, files: Unpacked) -> None:
        files.pids = list
        if files.is_damaged:
            self._discard(cached, files)
        else:
            cached.idle.append(files)

    def _discard(self, cached: _Cached, files: Unpacked) -> None:
        cached.folders.remove(files)
        cached.size -= cached.folder_bytes
        self._spawn(_remove(files.folder))

    async def index(self, order: Prepare) -> list[Entry]:
        """What the job was given, to tell what it has changed."""
        return [
            *laid_entries(order.spec.software_links, order.spec.work),
            *await self._index_of_inputs(order),
        ]

    async def _index_of_inputs(self, order: Prepare) -> list[Entry]:
        if order.spec.excerpts:
            async with OwnInputs(order, self._vault, partial(self._using_part, order.job)) as own:
                return [item.entry for item in await own.items()]
        bundle = order.spec.inputs
        if bundle is None:
            return []
        async with self._using(order.job, bundle) as cached:
            try:
                return await in_thread(read_index, bundle, cached.blobs.get)
            except TidepoolError as error:
                if error.code is not Code.NOT_FOUND:
                    raise
            await self._download(order, bundle, cached, only_index=True)
            return await in_thread(read_index, bundle, cached.blobs.get)

    def trim(self, budget_bytes: int, standby_bytes: int, is_held: Callable[[JobId], bool]) -> None:
        """What a restore from one of this host's copies would need stays, within `standby_bytes`."""
        for rank, (digest, cached) in enumerate(reversed(list(self._cached.items()))):
            if cached.users:
                continue
            if time.monotonic() > cached.stocked_until:
                cached.mounted_by = set(filter(is_held, cached.mounted_by))
            until = cached.kept_until if cached.used_by else cached.lingers_until
            is_fresh = time.monotonic() <= until and rank < MAX_BUNDLES
            size = cached.size - sum(cached.folder_bytes for _ in cached.idle[1:])
            if cached.mounted_by and size <= standby_bytes:
                standby_bytes -= size
            elif is_fresh and size <= min(budget_bytes, standby_bytes):
                budget_bytes, standby_bytes = budget_bytes - size, standby_bytes - size
            else:
                del self._cached[digest]
                self._spawn(_remove(cached.blobs.path))
        spare = min(budget_bytes, standby_bytes)  # for the further folders of jobs that ran side by side
        for cached in reversed(self._cached.values()):
            for files in cached.idle[0 if len(cached.folders) > len(cached.idle) else 1 :]:
                if cached.folder_bytes <= spare:
                    spare -= cached.folder_bytes
                else:
                    cached.idle.remove(files)
                    self._discard(cached, files)

    async def keep_for_parked(self) -> None:
        """Before the agent stops, which empties the cache."""
        for digest, cached in list(self._cached.items()):
            for job in list(cached.mounted_by):
                if self._kept:
                    await in_thread(self._kept.keep, job, digest, cached.blobs.path)

    def forget(self, job: JobId) -> None:
        """It was removed. What no other job has used goes at the next `trim`, unless it lingers."""
        for cached in self._cached.values():
            cached.used_by.pop(job, None)
            cached.mounted_by.discard(job)
            if job in cached.partial.makers:
                cached.used_by.clear()
                cached.mounted_by.clear()

    def some_makers(self) -> set[JobId]:
        """Of the results that are cached. Those of a large array take turns."""
        makers = (list(cached.partial.makers) for cached in self._cached.values() if not cached.users)
        return {job for jobs in makers for job in random.sample(jobs, min(len(jobs), MAKERS_AT_ONCE))}

    def latest_users(self) -> set[JobId]:
        """A job for each bundle. For as long as that is not removed, the bundle may stay."""
        return {next(reversed(cached.used_by)) for cached in self._cached.values() if cached.used_by}

    def permit(self, order: ShareInputs) -> None:
        if self._shared and order.rendezvous:
            self._shared.share(order, self._read_for_guest)

    async def _read_for_guest(self, bundle: Digest, blob: Digest) -> bytes:
        if not (cached := self._cached.get(bundle)):
            return b""
        with suppress(TidepoolError, OSError):
            return await in_thread(cached.blobs.get, blob)
        return await in_thread(cached.remade.blob, blob, cached.paths) if cached.remade else b""

    @asynccontextmanager
    async def _using_part(self, job: JobId, bundle: Bundle) -> AsyncIterator[PartialBundle]:
        async with self._using(job, bundle, is_whole=False) as cached:
            try:
                yield cached.partial
            finally:
                cached.size = max(cached.size, cached.partial.kept_bytes)

    @asynccontextmanager
    async def _using(
        self, job: JobId, bundle: Bundle, is_whole: bool = True, is_mounted: bool = False
    ) -> AsyncIterator[_Cached]:
        if bundle.digest not in self._cached:
            blobs = BlobFolder(next(self._folders))
            self._cached[bundle.digest] = _Cached(0, blobs, PartialBundle(bundle, blobs, self._vault))
        self._cached.move_to_end(bundle.digest)
        cached = self._cached[bundle.digest]
        cached.size = max(cached.size, bundle.size * is_whole)
        cached.stays_packed |= not is_mounted
        cached.users += 1
        cached.used_by[job] = None
        try:
            yield cached
        finally:
            cached.users -= 1
            cached.kept_until = time.monotonic() + KEEP_SECONDS + cached.size * KEEP_SECONDS_A_BYTE

    async def _download(
        self, order: Prepare, bundle: Bundle, cached: _Cached, only_index: bool = False
    ) -> None:
        async def from_nearby(digest: Digest) -> bytes | None:
            if self._shared and (blob := await self._shared.fetch(order, bundle.digest, digest)):
                return blob
            if not (order.from_vault or only_index or bundle.size < UNGRANTED_RATE):
                raise NoCopy("neither this host nor the one named has the job's inputs any more")
            return None

        async with cached.filling:
            if cached.remade and not only_index:
                await in_thread(cached.remade.refill, cached.paths)
            if parent := next((job for job, each in order.spec.gathered.items() if each == bundle), None):
                await cached.partial.describe_results(order, parent, nearby=from_nearby)
                if not only_index:
                    await cached.partial.keep(order, (await cached.partial.manifest()).data, from_nearby)
            else:
                download = partial(self._vault.download_inputs, order.job, bundle, cached.blobs)
                await with_retries(
                    order.job,
                    lambda: download(nearby=from_nearby, rate=order.input_rate, only_index=only_index),
                )
            if await in_thread(_discard_damaged, cached.blobs):
                self._on_damage(f"the cached files of job {order.job}")
        if self._shared and not only_index:
            self._shared.has_arrived(order, bundle.digest)


def _let_linger(cached: _Cached) -> None:
    cached.lingers_until = time.monotonic() + KEEP_SECONDS


def data_in(folder: Path) -> Path:
    """The sandbox would follow a link here, out to the host's own files."""
    path = folder / DATA_ENTRY
    if path.is_symlink() or not (path.is_file() or path.is_dir()):
        raise TidepoolError(Code.INVALID, "A bundle in `data` is not one that `upload_data` made.")
    return path


def _unpack_and_drop(bundle: Bundle, blobs: BlobFolder, directory: Path) -> None:
    """Deletes each part of the data as it is read for the last time."""
    manifest = read_manifest(bundle, blobs.get)
    reads_left = Counter(part.digest for part in (*manifest.index, *manifest.data))
    reads_left.update(part.digest for part in manifest.index)  # which is wanted again at the job's end

    def take(digest: Digest) -> bytes:
        blob = blobs.get(digest)
        reads_left[digest] -= 1
        if not reads_left[digest]:
            (blobs.path / digest).unlink()
        return blob

    unpack(bundle, take, directory)


def _require_room(order: Prepare, needed: int, what: str) -> None:
    if needed > (limit := order.record.needs.disk):
        sizes = f"{needed >> 20} MB of its disk, over its limit of {limit >> 20} MB"
        raise OverDiskLimit(Code.TOO_LARGE, f"the many small files of its {what} would take {sizes}")


def _packed_bytes(blobs: BlobFolder) -> int:
    return sum(path.stat().st_size for path in blobs.path.iterdir() if path.is_file())


def _discard_damaged(blobs: BlobFolder) -> bool:
    damaged = list(blobs.path.glob(f"*{DAMAGED_SUFFIX}"))
    for path in damaged:
        path.unlink()
    return bool(damaged)


async def _remove(path: Path) -> None:
    with suppress(OSError):  # the next start of the agent tries again
        await in_thread(remove_tree, path)
