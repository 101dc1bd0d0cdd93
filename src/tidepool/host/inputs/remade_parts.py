"""Makes a bundle's parts again from its unpacked files, so that a host need not keep large data twice."""

from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from tidepool.files import blobs
from tidepool.files.blobs import BlobFolder
from tidepool.files.bundle import Kind, read_index, read_manifest
from tidepool.files.cursor import Cursor, Place
from tidepool.files.system import disk
from tidepool.model.errors import TidepoolError
from tidepool.model.ids import Digest
from tidepool.model.spec import Bundle


class RemadeParts:
    """All of it blocks. Threads may share it."""

    def __init__(self, bundle: Bundle, packed: BlobFolder) -> None:
        self._packed = packed
        manifest = read_manifest(bundle, packed.get)
        pieces: defaultdict[int, list[tuple[bytes, int, int]]] = defaultdict(list)  # path, offset and length
        number = filled = 0
        for entry in read_index(bundle, packed.get):
            for offset, left in entry.extents if entry.kind is Kind.FILE else ():
                while left:
                    length = min(left, manifest.data[number].size - filled)
                    pieces[number].append((entry.path, offset, length))
                    offset, left, filled = offset + length, left - length, filled + length
                    if filled == manifest.data[number].size:
                        number, filled = number + 1, 0
        self._pieces = {part.digest: pieces[number] for number, part in enumerate(manifest.data)}
        for part in manifest.index:
            self._pieces.pop(part.digest, None)

    def drop_packed(self) -> None:
        for digest in self._pieces:
            self._packed.remove(digest)

    def refill(self, folders: list[Path]) -> None:
        """As far as those still have the right bytes."""
        for digest in self._pieces:
            if not self._packed.has(digest) and (blob := self.blob(digest, folders)):
                self._packed.put_unsynced(digest, blob)

    def blob(self, digest: Digest, folders: Iterable[Path]) -> bytes:
        """Verified, or else empty."""
        for folder in folders if digest in self._pieces else ():
            with suppress(OSError, TidepoolError), Cursor() as cursor:
                runs = []
                for path, offset, length in self._pieces[digest]:
                    with cursor.file(Place(folder, path)) as file:
                        runs.append(disk.pread(file, length, offset))
                made, blob = blobs.encode(b"".join(runs))
                if made == digest:
                    return blob
        return b""
