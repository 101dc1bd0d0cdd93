"""Adds each job's row to its status. The ledger knows only the table's name, and the vault has its pages."""

import asyncio
from collections.abc import Sequence

from msgspec.structs import replace

from tidepool.broker.api.call import Call
from tidepool.broker.core import BrokerCore
from tidepool.broker.vault.questions import Grant, inputs_namespace
from tidepool.broker.vault.service import Vault
from tidepool.files import tables
from tidepool.files.bundle import parse_manifest
from tidepool.model.errors import TidepoolError
from tidepool.model.ids import Digest, JobId, UserName, task_of
from tidepool.model.lru import LruCache
from tidepool.model.rows import PAGE_ROWS, Row, filled_command
from tidepool.model.views import JobView

CACHED_BYTES = 8 << 20

_pages = LruCache[tuple[Digest, int], list[Row]](CACHED_BYTES)


def table_of(core: BrokerCore, user: UserName, job: JobId) -> Grant | None:
    table = core.reports.spec(user, job).table
    return Grant(inputs_namespace(core, user, table.digest), table) if table else None


async def with_rows(call: Call, table: Grant | None, views: Sequence[JobView]) -> tuple[JobView, ...]:
    """A table that cannot be read must not hide the jobs' states, so they then come without rows."""
    if table is None or any(view.counts is not None for view in views):
        return tuple(views)
    try:
        return tuple([_with_row(view, await _row(call, table, task_of(view.id))) for view in views])
    except TidepoolError:
        return tuple(replace(view, lacks_row=True) for view in views)


def _with_row(view: JobView, row: Row) -> JobView:
    command = view.command and filled_command(view.command, row)
    return replace(view, command=command, row=row, columns=tuple(row) if any(map(str.isdigit, row)) else ())


async def _row(call: Call, table: Grant, task: int) -> Row:
    digest, _ = table.namespace.upload
    if (page := _pages.get(key := (digest, task // PAGE_ROWS))) is None:
        manifest = await call.vault(Vault.read_bundle_blob, table, digest)
        part = tables.page_with(task, await asyncio.to_thread(parse_manifest, digest, manifest))
        blob = await call.vault(Vault.read_bundle_blob, table, part.digest)
        _pages.put(key, page := await asyncio.to_thread(tables.read_page, part, blob), part.size)
    return tables.row_in(page, task)
