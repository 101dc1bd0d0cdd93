"""What is one job's own: its row of a sweep, and the inputs that it takes out of larger bundles."""

import re
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager, AsyncExitStack
from functools import partial
from pathlib import Path
from typing import TypeVar

from tidepool.files import tables
from tidepool.files.blobs import BlobFolder
from tidepool.files.bundle import MAX_ENTRIES
from tidepool.files.excerpts import merged
from tidepool.files.items import Item, parts_of
from tidepool.files.tree import too_large
from tidepool.files.unpack import Unpacking
from tidepool.host.inputs.partial_bundles import PartialBundle
from tidepool.host.servers.retry import with_retries
from tidepool.host.servers.vault import VaultClient
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import Prepare
from tidepool.model.ids import Digest, task_of
from tidepool.model.parents import summed
from tidepool.model.rows import Row
from tidepool.model.spec import Bundle, Excerpt
from tidepool.tasks import in_thread

T = TypeVar("T")
MOST_LISTED = 2 * MAX_ENTRIES  # before they are merged. A rerun may replace every one.


class UnusableInputs(TidepoolError):
    """One is not among a parent's results, or two have one name. No other host would do better."""


class OwnInputs(AsyncExitStack):
    """It keeps the bundles that it has borrowed from the host's cache until it is left."""

    def __init__(
        self,
        order: Prepare,
        vault: VaultClient,
        borrow: Callable[[Bundle], AbstractAsyncContextManager[PartialBundle]],
    ) -> None:
        super().__init__()
        self._order, self._vault, self._borrow = order, vault, borrow
        self._sources: list[tuple[PartialBundle, list[Item]]] = []

    async def row(self, table: Bundle) -> Row:
        pages, task = await self._uploaded(table), task_of(self._order.job)
        part = tables.page_with(task, await pages.manifest())
        await pages.keep(self._order, [part])
        return tables.row_in(
            await in_thread(lambda: tables.read_page(part, pages.blobs.get(part.digest))), task
        )

    async def items(self) -> list[Item]:
        """All its inputs, the shared ones too. Only their indexes are fetched."""
        spec, shared, excerpts = self._order.spec, [], []
        if spec.inputs:
            source = await self._uploaded(spec.inputs)
            self._sources.append((source, shared := (await source.tree()).only(spec.only_inputs)))
        listed = 0
        for excerpt in spec.excerpts:
            source = await (self._uploaded(excerpt.bundle) if excerpt.bundle else self._results(excerpt))
            items = await _arranged(partial((await source.tree()).excerpt, excerpt))
            listed += len(items)
            if listed > MOST_LISTED:
                raise UnusableInputs(
                    Code.TOO_LARGE, too_large(f"there are more than {MAX_ENTRIES:,} inputs").message
                )
            self._sources.append((source, items))
            excerpts.append((excerpt, items))
        return await _arranged(partial(merged, shared, excerpts))

    async def unpack(self, items: list[Item], directory: Path) -> None:
        needed, folders = set(parts_of(items)), dict[Digest, BlobFolder]()
        for source, own in self._sources:
            await source.keep(self._order, parts := [part for part in parts_of(own) if part in needed])
            folders |= {part.digest: source.blobs for part in parts}
        unpacking = await in_thread(Unpacking, items, directory, "inputs")
        await in_thread(unpacking.run, lambda digest: folders[digest].get(digest))

    async def _uploaded(self, bundle: Bundle) -> PartialBundle:
        source = await self.enter_async_context(self._borrow(bundle))
        await source.describe_upload(self._order)
        return source

    async def _results(self, excerpt: Excerpt) -> PartialBundle:
        job, parent = self._order.job, excerpt.job or ""
        name, listing = self._order.spec.gathered[parent], None
        if one := re.match(rf"{re.escape(parent)}\.([0-9]{{1,9}})(/|\Z)", excerpt.path):  # job of an array
            listing = await with_retries(job, lambda: self._vault.list_results(job, parent, int(one[1])))
            name = summed(listing)
        source = await self.enter_async_context(self._borrow(name))
        await source.describe_results(self._order, parent, listing)
        return source


async def _arranged(arrange: Callable[[], T]) -> T:
    try:
        return await in_thread(arrange)
    except TidepoolError as error:
        raise UnusableInputs(error.code, error.message) from None
