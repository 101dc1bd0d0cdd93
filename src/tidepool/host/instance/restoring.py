"""Hands a saved or an exported checkpoint to the job's driver, which makes the directory from it."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from tidepool.checkpoint import extra
from tidepool.checkpoint.capture.tracker import Tracker
from tidepool.checkpoint.restore.pinned import PinnedFiles
from tidepool.checkpoint.virtual_files import VirtualFiles
from tidepool.drivers.interface import Source
from tidepool.host.core import events
from tidepool.host.instance.workplace import Workplace
from tidepool.model.errors import Code, TidepoolError
from tidepool.tasks import in_thread

QUICK_SECONDS = 2.0


async def restore(place: Workplace, track: Callable[[], Awaitable[Tracker]]) -> None:
    """Restores the record's saved checkpoint from the host's own copy.

    The tracker adopts the state before the job starts, while it is still exactly its checkpoint.
    """
    adapter, saved = place.services.adapter, place.order.record.saved
    assert saved is not None
    pinned: PinnedFiles | None = None

    async def unpack(directory: Path) -> None:
        await in_thread(adapter.store.materialise, place.job, saved.checkpoint, directory)

    async def unpack_snapshot(directory: Path) -> VirtualFiles:
        nonlocal pinned
        pin = ExitStack()
        place.restoring.enter_context(adapter.noticing_damage(place.job))
        place.restoring.push_async_callback(in_thread, pin.close)
        pinned = await in_thread(
            adapter.store.materialise_snapshot, place.job, saved.checkpoint, directory, pin
        )
        return pinned

    with adapter.noticing_damage(place.job):
        manifest = await in_thread(adapter.store.manifest, place.job, saved.checkpoint)
        if extra.decode(manifest.extra) != (place.order.record.output, saved.platform):
            raise TidepoolError(
                Code.INVALID, "The saved checkpoint does not go with the committed output, or with its kind."
            )
        if place.order.draft:
            place.spool.carried = extra.carried(manifest.extra)
        if await _restore_from(place, Source(saved.platform, unpack, unpack_snapshot)):
            await in_thread((await track()).adopt, manifest, saved.size, pinned)


async def resume(place: Workplace) -> None:
    """Restores the exported checkpoint that the job was submitted with."""
    inputs, order, origin = place.services.inputs, place.order, place.order.spec.resume
    assert origin is not None

    async def unpack_snapshot(directory: Path) -> VirtualFiles:
        return await place.restoring.enter_async_context(inputs.snapshot(order, origin.bundle, directory))

    await _restore_from(place, Source(origin.platform, partial(inputs.unpack, order), unpack_snapshot))


async def _restore_from(place: Workplace, source: Source) -> bool:
    """Returns whether the directory is laid out as the checkpoint was."""
    restored = await place.services.runtime.restore(place.order.spec, place.directory, source)
    place.virtual_files = restored.virtual_files
    return not restored.is_converted


@contextmanager
def showing_restore(place: Workplace) -> Iterator[None]:
    """Reports a start's restore once it is slow. Showing each quick one would cost two ledger writes."""
    is_shown = False

    def show(is_so: bool) -> None:
        nonlocal is_shown
        if place.virtual_files and is_so != is_shown:
            place.services.tell(events.Restoring(place.job, place.ticket, is_shown := is_so))

    timer = asyncio.get_running_loop().call_later(QUICK_SECONDS, show, True)
    try:
        yield
    finally:
        timer.cancel()
        show(False)
