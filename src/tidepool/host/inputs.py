"""A cache of jobs' inputs, software and data, filled from nearby hosts or else from the vault."""

import asyncio
import os
import time
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from typing import NamedTuple

import aiohttp
from aiohttp import web

from tidepool.checkpoint.errors import NoCopy
from tidepool.checkpoint.tree import remove_tree
from tidepool.files import tree
from tidepool.files.blobs import DAMAGED_SUFFIX, MAX_BLOB_BYTES, BlobFolder
from tidepool.files.bundle import PERMISSIONS, Entry, Kind, read_index
from tidepool.files.cursor import Cursor
from tidepool.files.unpack import survey, unpack
from tidepool.host.lending.throttle import Throttle
from tidepool.host.retry import with_retries
from tidepool.host.runtime.bubblewrap import give_to_jobs
from tidepool.host.tasks import Spawn, in_thread
from tidepool.host.vault import VaultClient
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.fleet import Peer
from tidepool.model.formats import Format
from tidepool.model.host_messages import UNGRANTED_RATE, Prepare, ShareInputs
from tidepool.model.ids import Digest, HostName, JobId
from tidepool.model.spec import DATA_ENTRY, Bundle
from tidepool.net.http import require_member
from tidepool.net.identity import Role, tls_name

INPUTS_PATH = f"/v{Format.WIRE.version}/inputs"
MAX_GUESTS = 4096  # permissions remembered for one bundle
MAX_BUNDLES = 256
# An unused bundle stays ten minutes, and longer if it is dear to fetch: six hours more for each GiB.
KEEP_SECONDS = 600.0
KEEP_SECONDS_A_BYTE = 6 * 3600 / 2**30
PERMISSION_WAIT_SECONDS = 1.0
# Unpacked software is read again for each job. If it is large, jobs that start together share one reading.
LARGE_SOFTWARE_BYTES = 128 * 2**20
TRUST_LARGE_SOFTWARE_SECONDS = 60.0
_PEER_DEADLINE = aiohttp.ClientTimeout(connect=2.0, sock_read=5.0, total=120.0)


class Mounts(NamedTuple):
    software: Path | None
    data: dict[str, Path]


@dataclass
class _Cached:
    size: int
    blobs: BlobFolder
    users: int = 0
    kept_until: float = 0.0
    files: Path | None = None  # software or data, once it has been unpacked whole
    mounted_by: set[JobId] = field(default_factory=set)
    trusted_until: float = 0.0
    unpacked: int = 0  # how often; a damaged folder stays, for the jobs that are using it
    unpacking: asyncio.Lock = field(default_factory=asyncio.Lock)
    filling: asyncio.Lock = field(default_factory=asyncio.Lock)
    guests: OrderedDict[HostName, None] = field(default_factory=OrderedDict)

    def trust(self, bundle: Bundle, read_at: float) -> None:
        is_large = bundle.size > LARGE_SOFTWARE_BYTES
        self.trusted_until = read_at + (TRUST_LARGE_SOFTWARE_SECONDS if is_large else 0.0)


class Inputs:
    def __init__(
        self,
        folder: Path,
        http: aiohttp.ClientSession,
        vault: VaultClient,
        spawn: Spawn,
        throttle: Throttle | None = None,
        on_damage: Callable[[str], None] = lambda _: None,
    ) -> None:
        self._on_damage = on_damage
        self._throttle = throttle or Throttle()
        self._folders = (folder / str(number) for number in count())  # never one that is being deleted
        self._http = http
        self._vault = vault
        self._spawn = spawn
        self._cached: OrderedDict[Digest, _Cached] = OrderedDict()  # least recently used first
        self._permitted = asyncio.Event()

    async def unpack(self, order: Prepare, directory: Path) -> None:
        if bundle := order.spec.first_files:
            async with self._using(bundle) as cached:
                await self._download(order, bundle, cached)
                await in_thread(unpack, bundle, cached.blobs.get, directory)

    @asynccontextmanager
    async def mounts(self, order: Prepare) -> AsyncIterator[Mounts]:
        """Lends the job's software and data, each unpacked once for all the jobs that name it."""
        spec = order.spec
        async with AsyncExitStack() as lent:
            folders = {
                each: await lent.enter_async_context(self._unpacked(order, each)) for each in spec.mounted
            }
            data = {name: data_in(folders[bundle]) for name, bundle in spec.data.items()}
            yield Mounts(folders[spec.software] if spec.software else None, data)

    @asynccontextmanager
    async def _unpacked(self, order: Prepare, bundle: Bundle) -> AsyncIterator[Path]:
        asked_at = time.monotonic()
        async with self._using(bundle) as cached:
            async with cached.unpacking:
                began = time.monotonic()
                if cached.files and asked_at > cached.trusted_until:
                    await self._download(order, bundle, cached, only_index=True)
                    if await in_thread(_is_intact, bundle, cached.blobs, cached.files):
                        cached.trust(bundle, began)
                    else:
                        self._on_damage(f"the unpacked software or data of job {order.job}")
                        cached.files = None
                if cached.files is None:
                    await self._download(order, bundle, cached)
                    files = cached.blobs.path / f"files{cached.unpacked or ''}"
                    await in_thread(_unpack_software, bundle, cached.blobs, files)
                    cached.unpacked += 1
                    cached.files, cached.size = files, (1 + cached.unpacked) * bundle.size
                    cached.trust(bundle, began)
            cached.mounted_by.add(order.job)
            yield cached.files

    async def index(self, order: Prepare) -> list[Entry]:
        """What the job was given, to tell what it has changed."""
        bundle = order.spec.inputs
        if bundle is None:
            return []
        async with self._using(bundle) as cached:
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
            cached.mounted_by = set(filter(is_held, cached.mounted_by))
            is_fresh = time.monotonic() <= cached.kept_until and rank < MAX_BUNDLES
            if cached.mounted_by and cached.size <= standby_bytes:
                standby_bytes -= cached.size
            elif is_fresh and cached.size <= min(budget_bytes, standby_bytes):
                budget_bytes, standby_bytes = budget_bytes - cached.size, standby_bytes - cached.size
            else:
                del self._cached[digest]
                self._spawn(_remove(cached.blobs.path))

    def permit(self, order: ShareInputs) -> None:
        if cached := self._cached.get(order.bundle):
            cached.guests[order.host] = None
            if len(cached.guests) > MAX_GUESTS:
                cached.guests.popitem(last=False)
            self._permitted.set()
            self._permitted.clear()

    async def answer(self, request: web.Request) -> web.Response:
        peer = require_member(request, Role.HOST)
        cached = self._cached.get(request.query.get("bundle", ""))
        if cached:
            with suppress(TimeoutError, TidepoolError, OSError):
                async with asyncio.timeout(PERMISSION_WAIT_SECONDS):
                    while peer.name not in cached.guests:
                        await self._permitted.wait()
                blob = await in_thread(cached.blobs.get, request.query.get("blob", ""))
                await self._throttle.up.admit(len(blob))
                return web.Response(body=blob)
        raise web.HTTPNotFound(text="This host shares no such blob with you.")

    @asynccontextmanager
    async def _using(self, bundle: Bundle) -> AsyncIterator[_Cached]:
        if bundle.digest not in self._cached:
            self._cached[bundle.digest] = _Cached(bundle.size, BlobFolder(next(self._folders)))
        self._cached.move_to_end(bundle.digest)
        cached = self._cached[bundle.digest]
        cached.users += 1
        try:
            yield cached
        finally:
            cached.users -= 1
            cached.kept_until = time.monotonic() + KEEP_SECONDS + cached.size * KEEP_SECONDS_A_BYTE

    async def _download(
        self, order: Prepare, bundle: Bundle, cached: _Cached, only_index: bool = False
    ) -> None:
        peers = [peer for peer in order.nearby if peer.address]

        async def from_nearby(digest: Digest) -> bytes | None:
            for peer in peers.copy():
                if blob := await self._fetch(peer, bundle, digest):
                    await self._throttle.down.admit(len(blob))
                    return blob
                with suppress(ValueError):
                    peers.remove(peer)
            if not (order.from_vault or only_index or bundle.size < UNGRANTED_RATE):
                raise NoCopy("neither this host nor the one named has the job's inputs any more")
            return None

        async with cached.filling:
            await with_retries(
                order.job,
                lambda: self._vault.download_inputs(
                    order.job,
                    bundle,
                    cached.blobs,
                    nearby=from_nearby,
                    rate=order.input_rate,
                    only_index=only_index,
                ),
            )
            if await in_thread(_discard_damaged, cached.blobs):
                self._on_damage(f"the cached files of job {order.job}")

    async def _fetch(self, peer: Peer, bundle: Bundle, digest: Digest) -> bytes | None:
        with suppress(OSError, aiohttp.ClientError):
            async with self._http.get(
                f"https://{peer.address}{INPUTS_PATH}",
                params={"bundle": bundle.digest, "blob": digest},
                server_hostname=tls_name(Role.HOST, peer.name),
                timeout=_PEER_DEADLINE,
                allow_redirects=False,
            ) as response:
                if response.status == 200 and 0 < (response.content_length or 0) <= MAX_BLOB_BYTES:
                    return await response.read()
        return None


def data_in(folder: Path) -> Path:
    """The sandbox would follow a link here, out to the host's own files."""
    path = folder / DATA_ENTRY
    if path.is_symlink() or not (path.is_file() or path.is_dir()):
        raise TidepoolError(Code.INVALID, "A bundle in `data` is not one that `upload_data` made.")
    return path


def _unpack_software(bundle: Bundle, blobs: BlobFolder, files: Path) -> None:
    remove_tree(files)  # whatever a broken attempt left
    unpack(bundle, blobs.get, files)
    give_to_jobs(files)


def _is_intact(bundle: Bundle, blobs: BlobFolder, files: Path) -> bool:
    try:
        entries = read_index(bundle, blobs.get)
        with Cursor() as cursor:
            found = {each.place.path: each.status for each in tree.walk(cursor, files, fifos=True)}
        owner = files.stat().st_uid
        return (
            found.keys() == {entry.path for entry in entries}
            and all(_has_rights(found[entry.path], entry, owner) for entry in entries)
            and survey(entries, files, overwrite=True) >= found.keys()
        )
    except (TidepoolError, OSError):
        return False


def _has_rights(status: os.stat_result, entry: Entry, owner: int) -> bool:
    has_own_mode = entry.kind not in (Kind.SYMLINK, Kind.HARD_LINK)
    return status.st_uid == owner and (
        not has_own_mode or status.st_mode & PERMISSIONS == entry.mode & PERMISSIONS
    )


def _discard_damaged(blobs: BlobFolder) -> bool:
    damaged = list(blobs.path.glob(f"*{DAMAGED_SUFFIX}"))
    for path in damaged:
        path.unlink()
    return bool(damaged)


async def _remove(path: Path) -> None:
    with suppress(OSError):  # the next start of the agent tries again
        await in_thread(remove_tree, path)
