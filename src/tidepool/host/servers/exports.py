"""Uploads a checkpoint that this host holds to the vault, as a bundle of its files."""

import asyncio
import errno
import logging
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from tidepool.checkpoint import extra
from tidepool.checkpoint.errors import NoCopy, NoRoom
from tidepool.checkpoint.tree import remove_tree
from tidepool.files.pack import pack_whole
from tidepool.host.servers.retry import with_retries
from tidepool.host.servers.vault import VaultClient
from tidepool.host.store_adapter import StoreAdapter
from tidepool.host.tasks import Spawn
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import Export, ExportEnded
from tidepool.model.spec import Origin
from tidepool.net.pacer import Pacer
from tidepool.tasks import in_thread, uninterrupted

log = logging.getLogger(__name__)

LEASE_SECONDS = 15.0  # without a repeat of the order, no link is booked for it any more
AT_ONCE = 4


@dataclass
class _Upload:
    pacer: Pacer
    lease: asyncio.Timeout | None = None
    ended: ExportEnded | None = None


class Exports:
    def __init__(
        self,
        folder: Path,
        adapter: StoreAdapter,
        vault: VaultClient,
        spawn: Spawn,
        send: Callable[[ExportEnded], None],
        would_write: Callable[[int], bool],
    ) -> None:
        self.disk_bytes = 0  # of the lent disk, for the checkpoints that are written out
        self._folder = folder
        self._adapter = adapter
        self._vault = vault
        self._spawn = spawn
        self._send = send
        self._would_write = would_write
        self._uploads: dict[str, _Upload] = {}
        self._turns = asyncio.Semaphore(AT_ONCE)
        self._count = 0

    def obey(self, order: Export) -> None:
        upload = self._uploads.get(order.id)
        if upload is None:
            upload = self._uploads[order.id] = _Upload(Pacer(order.rate))
            self._spawn(self._serve(order, upload))
        elif upload.lease and not upload.lease.expired():
            upload.pacer.rate = order.rate
            upload.lease.reschedule(asyncio.get_running_loop().time() + LEASE_SECONDS)
            if upload.ended:
                self._send(upload.ended)

    async def _serve(self, order: Export, upload: _Upload) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(LEASE_SECONDS) as upload.lease:
                async with self._turns:
                    ended = ExportEnded(order.job, order.id, None, "Its holder met an unexpected error.")
                    with self._adapter.mishaps.containing(order.job, "exporting its checkpoint"):
                        ended = await self._try(order, upload.pacer)
                upload.ended = ended
                self._send(ended)
                await asyncio.Event().wait()  # to answer again, if that was lost
        del self._uploads[order.id]

    async def _try(self, order: Export, pacer: Pacer) -> ExportEnded:
        try:
            return ExportEnded(order.job, order.id, await self._upload(order, pacer))
        except (TidepoolError, OSError) as error:
            log.info("Job %s: checkpoint %d was not exported: %s", order.job, order.checkpoint.number, error)
            code = error.code if isinstance(error, TidepoolError) else None
            # Where another host or a newer checkpoint will do, its owner need not hear of it.
            is_ours = isinstance(error, NoCopy) or code in (Code.FORBIDDEN, Code.NOT_FOUND)
            is_hopeless = code is Code.TOO_LARGE and not isinstance(error, NoRoom)
            return ExportEnded(order.job, order.id, None, "" if is_ours else str(error), is_hopeless)

    async def _upload(self, order: Export, pacer: Pacer) -> Origin:
        store, size = self._adapter.store, self._adapter.store.sizes(order.job, order.checkpoint)[0]
        if size > store.room() - self.disk_bytes or not self._would_write(size):
            raise NoRoom("The host that holds it may not write it out just now.")
        self._count += 1
        directory = self._folder / str(self._count)
        self.disk_bytes += size
        try:
            with self._adapter.noticing_damage(order.job):
                covered = await in_thread(store.materialise, order.job, order.checkpoint, directory)
                packed = await in_thread(pack_whole, directory)
                if not await in_thread(store.is_packed_as, order.job, order.checkpoint, packed.entries):
                    raise OSError(errno.EIO, "Its holder's disk damaged it on the way out")
            job, root = order.job, order.checkpoint.root
            await with_retries(job, lambda: self._vault.upload_checkpoint(job, root, packed, pacer))
            return Origin(packed.bundle, order.checkpoint.number, platform=extra.decode(covered)[1])
        finally:
            self.disk_bytes -= size
            await uninterrupted(in_thread(remove_tree, directory))
