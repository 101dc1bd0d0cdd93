"""The virtual files of a snapshot that was exported, read where they lie in its bundle."""

import os
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from itertools import accumulate

from tidepool.checkpoint.virtual_files import FOLDERS, VirtualFiles
from tidepool.files.blobs import BlobSource
from tidepool.files.bundle import Kind
from tidepool.files.items import read_items, span_reader
from tidepool.model.spec import Bundle


def unless_virtual(path: bytes) -> bytes | None:
    return None if os.fsdecode(path.partition(b"/")[0]) in FOLDERS else path


class BundledFiles(VirtualFiles):
    def __init__(self, bundle: Bundle, source: BlobSource) -> None:
        virtual_files = (item for item in read_items(bundle, source) if not unless_virtual(item.path))
        self._read = span_reader(source)
        self._files = {os.fsdecode(item.path): item for item in virtual_files if item.entry.kind is Kind.FILE}
        self._edges = {  # of its extents and of its spans, in a file's data
            name: (
                list(accumulate((length for _, length in item.entry.extents), initial=0)),
                list(accumulate((span.length for span in item.spans), initial=0)),
            )
            for name, item in self._files.items()
        }
        self.sizes = {name: item.entry.size for name, item in self._files.items()}

    def _runs_over(self, name: str, start: int, stop: int) -> Iterator[tuple[int, memoryview]]:
        item, (extent_edges, span_edges) = self._files[name], self._edges[name]
        extents = item.entry.extents
        for index in range(bisect_right(extents, start, key=sum), bisect_left(extents, (stop, 0))):
            offset, length = extents[index]
            first, last = max(offset, start), min(offset + length, stop)
            while first < last:
                in_data = extent_edges[index] + first - offset
                number = bisect_right(span_edges, in_data) - 1
                run = self._read(item.spans[number])[in_data - span_edges[number] :][: last - first]
                yield first, run
                first += len(run)
