"""From a saved or an exported checkpoint back to a directory."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from tidepool.checkpoint import extra
from tidepool.checkpoint.capture.tracker import Tracker
from tidepool.checkpoint.restore.pinned import PinnedFiles
from tidepool.drivers.snapshot.plan import make_state
from tidepool.host.core import events
from tidepool.host.instance.workplace import Workplace
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job import Checkpoint
from tidepool.model.platforms import Platform
from tidepool.tasks import in_thread

QUICK_SECONDS = 2.0


async def restore(place: Workplace, track: Callable[[], Awaitable[Tracker]]) -> None:
    """The tracker adopts the state before the job starts, while it is still exactly its checkpoint."""
    adapter, spec, saved = place.services.adapter, place.order.spec, place.order.record.saved
    assert saved is not None

    async def materialise(directory: Path) -> None:
        await in_thread(adapter.store.materialise, place.job, saved.checkpoint, directory)

    with adapter.noticing_damage(place.job):
        manifest = await in_thread(adapter.store.manifest, place.job, saved.checkpoint)
        if extra.decode(manifest.extra) != (place.order.record.output, saved.platform):
            raise TidepoolError(
                Code.INVALID, "The saved checkpoint does not go with the committed output, or with its kind."
            )
        if _must_become_work(place, saved.platform):
            await place.services.runtime.lay_inputs(spec, place.directory, materialise)
            return
        pinned = None
        if saved.platform:
            place.carried = pinned = await _pin(place, saved.checkpoint)
        else:
            await materialise(place.directory)
        await in_thread((await track()).adopt, manifest, saved.size, pinned)


async def resume(place: Workplace) -> None:
    inputs, order, origin = place.services.inputs, place.order, place.order.spec.resume
    assert origin is not None
    if _must_become_work(place, origin.platform):
        await place.services.runtime.lay_inputs(
            order.spec, place.directory, lambda into: inputs.unpack(order, into)
        )
    elif origin.platform:
        unpacking = inputs.snapshot(order, origin.bundle, place.directory)
        place.carried = await place.restoring.enter_async_context(unpacking)
        await in_thread(make_state, place.directory, place.carried)
    else:  # already a state, whatever the runtime
        await inputs.unpack(order, place.directory)


@contextmanager
def showing_restore(place: Workplace) -> Iterator[None]:
    """Around an instance's start. Showing each quick restore would cost two writes to the ledger."""
    is_shown = False

    def show(is_so: bool) -> None:
        nonlocal is_shown
        if place.carried and is_so != is_shown:
            place.services.tell(events.Restoring(place.job, place.ticket, is_shown := is_so))

    timer = asyncio.get_running_loop().call_later(QUICK_SECONDS, show, True)
    try:
        yield
    finally:
        timer.cancel()
        show(False)


def _must_become_work(place: Workplace, platform: Platform | None) -> bool:
    """Whether it is a checkpoint of files, for a job that now takes snapshots."""
    if platform and not place.order.spec.snapshots:
        raise TidepoolError(Code.INVALID, "The checkpoint is a snapshot, and the job saves only files.")
    return place.order.spec.snapshots and not platform


async def _pin(place: Workplace, checkpoint: Checkpoint) -> PinnedFiles:
    adapter, pin = place.services.adapter, ExitStack()
    place.restoring.enter_context(adapter.noticing_damage(place.job))
    place.restoring.push_async_callback(in_thread, pin.close)
    pinned = await in_thread(adapter.store.materialise_snapshot, place.job, checkpoint, place.directory, pin)
    await in_thread(make_state, place.directory, pinned)
    return pinned
