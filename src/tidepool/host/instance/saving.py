"""From a still directory to a proposal, and from a saved checkpoint back to a directory."""

import asyncio
import logging
from concurrent.futures import Future
from contextlib import ExitStack
from pathlib import Path

import msgspec

from tidepool.checkpoint import store
from tidepool.checkpoint.capture.head_start import worth_sweeping
from tidepool.checkpoint.errors import BadCopy, NoCopy, NoRoom
from tidepool.checkpoint.tree import remove_tree
from tidepool.host.core import effects, events
from tidepool.host.instance.workplace import Workplace
from tidepool.host.runtime.interface import OutputPositions, SafePoint, Sandbox
from tidepool.host.runtime.safe_points import Declined
from tidepool.host.tasks import in_thread, uninterrupted
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job import Checkpoint, Output, Proposal, SaveCost, SegmentReceipt

log = logging.getLogger(__name__)

FREEZE_ATTEMPTS = 3
LITTLE_WORK_SECONDS = 30.0


async def restore(place: Workplace, origin: Checkpoint) -> None:
    shelf = place.services.shelf
    with shelf.noticing_damage(place.job):
        covered = await in_thread(shelf.store.materialise, place.job, origin, place.directory)
    if covered != _covering(place.order.record.output):
        raise TidepoolError(Code.INVALID, "The saved checkpoint does not go with the committed output.")


async def is_worth_passing(place: Workplace, ran_seconds: float) -> bool:
    """Whether a job's first safe point would save little work, in a pause that a head start would shorten."""
    return ran_seconds < LITTLE_WORK_SECONDS and bool(await in_thread(worth_sweeping, place.directory))


def lay_over(capture: store.Capture, folder: Path) -> None:
    """Adds the files of a background save, and removes its folder."""
    try:
        capture.overlay(folder)
    except OSError as error:
        raise Declined(f"The files of its background save do not fit into its directory: {error}.") from None
    finally:
        remove_tree(folder)


class Save(ExitStack):
    """One `Capture` order: `take` or `take_frozen`, then `finish`. Leaving the block frees what is left."""

    def __init__(self, place: Workplace, order: effects.Capture) -> None:
        super().__init__()
        self._place = place
        self._order = order
        self._shelf = place.services.shelf
        self._taken: tuple[store.Capture, OutputPositions] | None = None
        self._sequel: Future[Path | None] | None = None
        self._trouble = "The job would not stay stopped."

    @property
    def is_dropped(self) -> bool:
        sequel = self._sequel
        return sequel is not None and sequel.done() and not sequel.cancelled() and bool(sequel.exception())

    async def take_frozen(self, sandbox: Sandbox, point: SafePoint) -> None:
        for _ in range(FREEZE_ATTEMPTS):
            try:
                positions = await sandbox.freeze()
            except Declined as refusal:
                self._trouble = str(refusal)
                return
            if positions is None:
                return
            await self.take(positions)
            if self._taken is None:
                return
            if await sandbox.stayed_frozen():
                self._sequel = await in_thread(point.follow_up)
                return
            self.discard()

    async def take(self, positions: OutputPositions) -> None:
        place = self._place

        def capture() -> store.Capture:
            taken = self._shelf.store.begin_capture(place.job, place.directory, self._order.base)
            self.callback(taken.close)
            return taken

        try:
            async with place.reading:
                with self._shelf.noticing_damage(place.job):
                    self._taken = await in_thread(capture), positions
        except (NoRoom, NoCopy, BadCopy) as error:
            self._fail(error)

    def discard(self) -> None:
        self._taken = None
        self.close()

    async def finish(self, cost: SaveCost) -> None:
        place, order = self._place, self._order
        if self._taken:
            capture, positions = self._taken
            try:
                async with place.spool.turn:  # the job may end while the capture settles
                    with self._shelf.noticing_damage(place.job):
                        await in_thread(capture.settle)
                        folder = await asyncio.wrap_future(self._sequel) if self._sequel else None
                        if folder:
                            await in_thread(lay_over, capture, folder)
                    output, receipts = await place.spool.upload(order.epoch, positions, order.committed)
                # Whatever the store comes to list, the core must hear of, or nobody would delete it.
                return await uninterrupted(self._seal(capture, output, receipts, cost))
            except (NoRoom, NoCopy, BadCopy) as error:
                self._fail(error)
            except Declined as refusal:
                self._trouble = str(refusal)
        return place.services.tell(events.CaptureFailed(place.job, place.ticket, self._trouble))

    def _fail(self, error: TidepoolError) -> None:
        log.warning("Job %s: checkpoint %d was not taken: %s", self._place.job, self._order.number, error)
        self._trouble = error.message

    async def _seal(
        self, capture: store.Capture, output: Output, receipts: tuple[SegmentReceipt, ...], cost: SaveCost
    ) -> None:
        order, shelf = self._order, self._shelf
        with shelf.noticing_damage(order.job):
            sealed = await in_thread(shelf.store.seal, capture, order.epoch, order.number, _covering(output))
        proposal = Proposal(
            checkpoint=sealed.checkpoint,
            output=output,
            receipts=receipts,
            size=sealed.size,
            delta_size=sealed.delta_size,
            pause_seconds=cost.pause,
            ran_seconds=order.ran_seconds,
            end=order.end,
            cost=cost,
        )
        facts = (order.job, order.number, cost.pause, sealed.size, sealed.delta_size)
        log.info("Job %s: captured checkpoint %d in a pause of %.3f s: %d bytes, delta %d", *facts)
        copy = shelf.describe(order.job, sealed.checkpoint, capture.used_before)
        self._place.services.tell(events.Captured(order.job, order.ticket, proposal, copy))


def _covering(output: Output) -> bytes:
    """What a root hash covers besides the directory, so that state and output cannot be mixed up (rule 4)."""
    return msgspec.msgpack.encode(output)
