"""The carried files of a snapshot that was exported, read where they lie in its bundle."""

import os
from bisect import bisect_left, bisect_right
from itertools import accumulate

from tidepool.checkpoint.carried import FOLDERS, Carried
from tidepool.files.blobs import BlobSource
from tidepool.files.bundle import Kind, read_index, read_manifest
from tidepool.files.selection import Data, Runs, select
from tidepool.model.spec import Bundle


def unless_carried(path: bytes) -> bytes | None:
    return None if os.fsdecode(path.partition(b"/")[0]) in FOLDERS else path


class BundledFiles(Carried):
    def __init__(self, bundle: Bundle, source: BlobSource) -> None:
        entries, starts = select(
            read_index(bundle, source), lambda path: None if unless_carried(path) else path
        )
        self._data = Data(read_manifest(bundle, source).data, source)
        self._files = {os.fsdecode(entry.path): entry for entry in entries if entry.kind is Kind.FILE}
        self._starts = {  # of each extent, in the data
            name: list(accumulate((length for _, length in entry.extents), initial=starts[entry.path]))
            for name, entry in self._files.items()
        }
        self.sizes = {name: entry.size for name, entry in self._files.items()}

    def _runs_over(self, name: str, start: int, stop: int) -> Runs:
        extents = self._files[name].extents
        for index in range(bisect_right(extents, start, key=sum), bisect_left(extents, (stop, 0))):
            offset, length = extents[index]
            first, last = max(offset, start), min(offset + length, stop)
            yield from self._data.runs([(first, last - first)], self._starts[name][index] + first - offset)
