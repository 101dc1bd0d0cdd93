"""Hands a saved checkpoint, a draft or an export to the job's driver, which makes the directory from it."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from tidepool.checkpoint import extra
from tidepool.checkpoint.capture.outlook import SMALL_BYTES
from tidepool.checkpoint.capture.rot_scans import learn_content
from tidepool.checkpoint.capture.tracker import Tracker
from tidepool.checkpoint.restore import directory
from tidepool.checkpoint.restore.pinned import PinnedFiles
from tidepool.checkpoint.virtual_files import VirtualFiles
from tidepool.drivers.interface import Source
from tidepool.host.core import events
from tidepool.host.instance.workplace import Workplace
from tidepool.model.errors import Code, TidepoolError
from tidepool.tasks import in_thread

QUICK_SECONDS = 2.0


async def restore(place: Workplace, track: Callable[[], Awaitable[Tracker]]) -> Callable[[], None]:
    """Lays out the record's saved checkpoint from the host's own copy.

    A snapshot's memory is read as its processes are made. The result then verifies the rest, and blocks.
    """
    adapter, saved = place.services.adapter, place.order.record.saved
    assert saved is not None
    pin = ExitStack()
    place.restoring.enter_context(adapter.noticing_damage(place.job))
    place.restoring.push_async_callback(in_thread, pin.close)
    if place.order.awaits_copy:
        source = adapter.store.arriving_pages(place.job, saved.checkpoint, place.is_given_up)
    else:
        source = adapter.store.pages(place.job, saved.checkpoint)
    pages = await in_thread(pin.enter_context, source)
    if extra.decode(pages.manifest.extra) != (place.order.record.output, saved.platform):
        raise TidepoolError(
            Code.INVALID, "The saved checkpoint does not go with the committed output, or with its kind."
        )
    if place.order.draft and place.order.draft.carries_output:
        place.spool.carried = extra.carried(pages.manifest.extra)
    tracker, pinned = await track(), None
    # A small state is kept in memory, as the base of its next delta.
    is_small = pages.manifest.page_bytes <= SMALL_BYTES
    adopt = None if is_small else await in_thread(tracker.follow, pages, saved.size)

    async def unpack(into: Path) -> None:
        await in_thread(directory.restore, pages, into)

    async def unpack_snapshot(into: Path) -> VirtualFiles:
        nonlocal pinned
        pinned = await in_thread(PinnedFiles, pages)
        await in_thread(pinned.lay_out, into)
        return pinned

    def finish() -> None:
        pages.read_rest()
        if adopt and is_as_saved:
            adopt()
        if is_as_saved:
            tracker.rot.adopt(pages.manifest, place.directory, pinned.places if pinned else {})
        else:
            learn_files(place, tracker)

    is_as_saved = await _restore_from(place, Source(saved.platform, unpack, unpack_snapshot))
    if is_small and is_as_saved:
        await in_thread(tracker.adopt, pages.manifest, saved.size, pinned)
    return finish


async def resume(place: Workplace) -> None:
    """Restores the exported checkpoint that the job was submitted with."""
    inputs, order, origin = place.services.inputs, place.order, place.order.spec.resume
    assert origin is not None

    async def unpack_snapshot(into: Path) -> VirtualFiles:
        return await place.restoring.enter_async_context(inputs.snapshot(order, origin.bundle, into))

    await _restore_from(place, Source(origin.platform, partial(inputs.unpack, order), unpack_snapshot))


def learn_files(place: Workplace, tracker: Tracker) -> None:
    """So that rot is found from the start in a directory that no checkpoint describes. It blocks."""
    folders = place.services.runtime.live_folders(place.launch(0)).values()
    learn_content(tracker.rot, folders, place.virtual_files.places.values() if place.virtual_files else ())


async def _restore_from(place: Workplace, source: Source) -> bool:
    """Returns whether the directory is laid out as the checkpoint was."""
    restored = await place.services.runtime.restore(place.order.spec, place.directory, source)
    place.virtual_files = restored.virtual_files
    return not restored.is_converted


@contextmanager
def showing_restore(place: Workplace) -> Iterator[None]:
    """Reports that a restored job is slow to be let go. Showing each would cost two ledger writes."""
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
