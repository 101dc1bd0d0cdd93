"""A sweep's table as a bundle. Each data part is a page of rows in JSON, which can be read by itself."""

from collections.abc import Sequence

import msgspec

from tidepool.files import wire
from tidepool.files.blobs import PART_BYTES
from tidepool.files.bundle import BundleManifest, Part, read_part
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.rows import PAGE_ROWS, Row


def pages_of(rows: Sequence[Row]) -> list[bytes]:
    pages = [msgspec.json.encode(rows[start : start + PAGE_ROWS]) for start in range(0, len(rows), PAGE_ROWS)]
    if max(map(len, pages)) > PART_BYTES:
        most = f"{PART_BYTES // PAGE_ROWS >> 10} KB"
        raise TidepoolError(Code.TOO_LARGE, f"A table's rows may take {most} each. Put long values in files.")
    return pages


def page_with(task: int, manifest: BundleManifest) -> Part:
    if task // PAGE_ROWS >= len(manifest.data):
        raise _no_row(task)
    return manifest.data[task // PAGE_ROWS]


def read_page(part: Part, blob: bytes) -> list[Row]:
    return wire.parse(read_part(part, lambda _: blob), list[Row])[:PAGE_ROWS]


def row_in(page: list[Row], task: int) -> Row:
    if task % PAGE_ROWS >= len(page):
        raise _no_row(task)
    return page[task % PAGE_ROWS]


def _no_row(task: int) -> TidepoolError:
    return TidepoolError(Code.INVALID, f"The job's table has no row for task {task}.")
