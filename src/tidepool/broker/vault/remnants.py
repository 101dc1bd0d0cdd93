"""What one namespace's folder still has of blobs that are damaged or gone."""

from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from tidepool.broker.vault.links import Links, is_link
from tidepool.broker.vault.pack import Pack
from tidepool.broker.vault.rescue import pieces_in, rescue
from tidepool.files import blobs, segments
from tidepool.files.blobs import DAMAGED_SUFFIX, HEADER_BYTES, BlobFolder, is_digest
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest
from tidepool.model.job import Head


class Remnants:
    def __init__(
        self, folder: BlobFolder, pack: Pack, unpacked: list[Digest], set_aside: list[Digest]
    ) -> None:
        self._folder = folder
        self._pack = pack
        self._unpacked = unpacked
        self._set_aside = set_aside
        self._links = Links(folder.path)

    def of(self, head: Head) -> bytes | None:
        """The verified segment that ends there, or else just its header."""
        stretches = [*self._pack.damaged_stretches(), remains_in(self._folder, head.digest)]
        stretches.append(self._links.read().get(head.digest, b""))
        return rescue(head, filter(None, stretches), self._ends()) if any(stretches) else None

    def any(self, present: Collection[Digest]) -> bool:
        return bool(self._set_aside or self._pack.has_shown_damage() or self._links.read().keys() - present)

    def all(self) -> dict[Digest, bytes]:
        """Each blob whole, or just its header. Some may be guesses that no reader will ask for."""
        set_aside = [each for digest in self._set_aside if (each := remains_in(self._folder, digest))]
        stretches = [*self._pack.damaged_stretches(), *set_aside]
        pieces = [*filter(is_link, (each[:HEADER_BYTES] for each in set_aside)), *pieces_in(stretches)]
        found = self._links.read() | {blobs.name_of(piece[:HEADER_BYTES]): piece for piece in pieces}
        present, ends = {*self._pack.digests(), *self._unpacked}, set(self._ends())
        for head in ends if stretches else ():
            if head.digest not in present and head.length and (piece := rescue(head, stretches, ends)):
                found[head.digest] = piece
        return {digest: piece for digest, piece in found.items() if digest not in present}

    def fill_in_links(self) -> None:
        known = set(self._links.read().values())
        self._links.add(each for each in self._headers() if each not in known)

    def _headers(self) -> list[bytes]:
        headers = self._pack.headers()
        for digest in self._unpacked:
            with suppress(TidepoolError, OSError):
                headers.append(self._folder.header(digest))
        return headers

    def _ends(self) -> list[Head]:
        """Both, of each segment whose header is known."""
        ends = list[Head]()
        for header in {*self._headers(), *self._links.read().values()}:
            with suppress(TidepoolError):
                ends += segments.ends_of(blobs.name_of(header), header)
        return ends


def remains_in(folder: BlobFolder, digest: Digest) -> bytes:
    """What was set aside of that blob, if anything."""
    with suppress(OSError):
        return set_aside_as(folder, digest).read_bytes()
    return b""


def set_aside_as(folder: BlobFolder, digest: Digest) -> Path:
    if not is_digest(digest):
        raise TidepoolError(Code.INVALID, "A blob's name is 64 hexadecimal digits.")
    return folder.path / f"{digest}{DAMAGED_SUFFIX}"
