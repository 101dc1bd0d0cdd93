"""Each package becomes a *layer*: its entries, and the blobs of their data. A bundle is layers end to end.

No file is laid out on this machine, whose disk may lack links, modes, or the difference between `a` and `A`.
No part holds data of two packages, so environments share the parts of the packages that they share.
"""

import io
import os
import posixpath
import tempfile
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from itertools import accumulate, count
from pathlib import Path
from typing import IO, NamedTuple

import msgspec
from blake3 import blake3
from msgspec import Struct
from msgspec.structs import replace

from tidepool.client.environments.packages import refusal
from tidepool.files import blobs, tree
from tidepool.files.blobs import PART_BYTES, BlobFolder
from tidepool.files.bundle import MAX_ENTRIES, Entry, Kind, Part, is_safe_path, parent_of, shown
from tidepool.files.items import Item, items_of, span_reader
from tidepool.files.links import Links
from tidepool.files.pack import Description, imply_directories
from tidepool.model.errors import TidepoolError
from tidepool.model.ids import Digest
from tidepool.model.job_paths import DATA
from tidepool.model.spec import DATA_ENTRY

MADE_AT = 946_684_800 * 10**9  # of what has no time of its own: fixed, so that the bundle is always the same
_INDEX = "index"
_EDITION = 1  # raise it when a package would be laid out otherwise than in caches


class Member(NamedTuple):
    entry: Entry  # without its size, extents and hash
    reader: IO[bytes] | None = None


def made_file(path: str, content: bytes, mode: int = 0o644) -> Member:
    return Member(Entry(path.encode(), Kind.FILE, mode, MADE_AT), io.BytesIO(content))


def command(prefix: str, name: str, module: str, function: str) -> Member:
    """A Python package's entry point."""
    lines = [
        f"#!{prefix}/bin/python",
        "import sys",
        f"from {module} import {function.partition('.')[0]}",
        f'if __name__ == "__main__":\n    sys.exit({function}())\n',
    ]
    return made_file(f"bin/{name}", "\n".join(lines).encode(), 0o755)


class _Index(Struct):
    entries: list[Entry]
    parts: list[Part]


class Layer:
    """Made from `members` unless the cache has it whole. Several commands may make one at the same time."""

    def __init__(self, cache: Path, key: object, members: Callable[[], Iterable[Member]]) -> None:
        self._folder = cache / key_of(key)
        self._blobs, self._members, self._mending = BlobFolder(self._folder), members, threading.Lock()
        index = recall(self._folder / _INDEX)
        kept = msgspec.msgpack.decode(index, type=_Index) if index else None
        if not (kept and all(self._blobs.has(part.digest) for part in kept.parts)):
            kept = self._cut(members())
            keep(self._folder / _INDEX, msgspec.msgpack.encode(kept))
        self.entries, self.parts = kept.entries, kept.parts
        os.utime(self._folder)

    def blob(self, digest: Digest) -> bytes:
        with suppress(TidepoolError):
            return self._blobs.get(digest)
        with self._mending:  # after a power cut, since nothing here is synced
            if not self._blobs.holds_intact(digest):
                self._cut(self._members())
        return self._blobs.get(digest)

    def files(self, wanted: Callable[[bytes], object]) -> Iterator[Member]:
        read = span_reader(self.blob)

        def content(item: Item) -> IO[bytes]:
            data, whole = io.BytesIO(b"".join(map(read, item.spans))), bytearray(item.entry.size)
            for offset, length in item.entry.extents:
                whole[offset : offset + length] = data.read(length)
            return io.BytesIO(whole)

        for item in items_of(self.entries, self.parts):
            if wanted(item.path):
                yield Member(item.entry, content(item) if item.entry.kind is Kind.FILE else None)

    def without(self, paths: set[bytes]) -> "Layer":
        members = partial(self.files, lambda path: path not in paths)
        return Layer(self._folder.parent, (self._folder.name, sorted(paths)), members) if paths else self

    def _cut(self, members: Iterable[Member]) -> _Index:
        index, waiting, taken = _Index([], []), bytearray(), set()

        def cut(least: int) -> None:
            while len(waiting) >= least:
                digest, blob = blobs.encode(content := bytes(waiting[:PART_BYTES]))
                self._blobs.put_unsynced(digest, blob)
                index.parts.append(Part(digest, len(content)))
                del waiting[:PART_BYTES]

        def take(_: int, run: bytes) -> None:
            waiting.extend(run)
            cut(PART_BYTES)

        for entry, reader in members:
            if not is_safe_path(entry.path):
                raise refusal(f"A package has a file at {shown(entry.path)}, outside the environment.")
            if entry.path in taken:
                continue
            taken.add(entry.path)
            if reader:
                chunks = zip(count(0, tree.READ_BYTES), iter(partial(reader.read, tree.READ_BYTES), b""))
                extents, digest = tree.scan_chunks(chunks, take)
                entry = replace(entry, size=reader.tell(), extents=extents, content_hash=digest)
            index.entries.append(entry)
        cut(1)
        return index


class Environment(Description):
    """Stands in for a `Packed`. Where two layers have the same path, the later one wins."""

    def __init__(self, layers: list[Layer], prefix: str) -> None:
        links = {each.path: each.target for layer in layers for each in layer.entries if _is_link(each)}
        real, owners = _RealPaths(links, prefix), dict[bytes, Entry]()
        for layer in layers:
            owners |= {real(each.path): each for each in layer.entries if each.kind is not Kind.DIRECTORY}
        folders: dict[bytes, Entry] = {}
        for path in (real(each.path) for layer in layers for each in layer.entries if _is_folder(each)):
            if path not in owners:
                imply_directories(folders, path + b"/.", MADE_AT)
        for path in owners:
            imply_directories(folders, path, MADE_AT)
        if clashes := folders.keys() & owners.keys():
            raise refusal(f"One package has a file at {shown(min(clashes))}, and another a folder.")
        groups, parts = [[folders[path] for path in sorted(folders)]], []
        self._layers: dict[Digest, Layer] = {}
        for layer in layers:
            files = (each for each in layer.entries if not _is_folder(each))
            layer = layer.without({each.path for each in files if owners[real(each.path)] is not each})
            groups.append([_moved(each, real) for each in layer.entries if not _is_folder(each)])
            parts += layer.parts
            self._layers |= {part.digest: layer for part in layer.parts}
        if prefix.startswith(f"{DATA}/"):
            top = Entry(DATA_ENTRY.encode(), Kind.DIRECTORY, 0o755, MADE_AT)
            groups = [
                [top],
                *([_moved(each, lambda path: top.path + b"/" + path) for each in group] for group in groups),
            ]
        self.entries = [entry for group in groups for entry in group]
        if len(self.entries) > MAX_ENTRIES:
            raise tree.too_large(f"there are more than {MAX_ENTRIES:,} files")
        super().__init__(self.entries, parts, page_ends=[0, *accumulate(map(len, groups))])
        self.digest_without_times, self.found = self.bundle.digest, list[tree.Found]()

    def blob(self, digest: Digest) -> bytes:
        if digest in self.contents:
            return blobs.encode(self.contents[digest])[1]
        return self._layers[digest].blob(digest)


class _RealPaths:
    """A package may put files in a folder that another has made a link, as `lib64` to `lib`."""

    def __init__(self, links: dict[bytes, bytes], prefix: str) -> None:
        self._links, self._known = Links(self, links.get, prefix.encode()), {b"": b""}

    def __contains__(self, path: object) -> bool:
        return True  # a folder that is missing will be made

    def __call__(self, path: bytes) -> bytes:
        if (parent := parent_of(path)) not in self._known:
            if (inside := self._links.way_to(parent).inside) is None:
                raise refusal(f"A package has a file at {shown(path)}, behind a link that leads outside.")
            self._known[parent] = inside
        real = self._known[parent]
        return path if real == parent else posixpath.join(real, posixpath.basename(path))


def _moved(entry: Entry, to: Callable[[bytes], bytes]) -> Entry:
    target = to(entry.target) if entry.kind is Kind.HARD_LINK else entry.target
    return replace(entry, path=to(entry.path), target=target)


def _is_link(entry: Entry) -> bool:
    return entry.kind is Kind.SYMLINK


def _is_folder(entry: Entry) -> bool:
    return entry.kind is Kind.DIRECTORY


def key_of(what: object) -> str:
    return blake3(msgspec.msgpack.encode((_EDITION, what))).hexdigest(16)


def keep(file: Path, content: bytes) -> None:
    file.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=file.parent, delete=False) as writer:
        writer.write(blake3(content).digest() + content)
    os.replace(writer.name, file)


def recall(file: Path) -> bytes:
    """Nothing if it is missing or damaged."""
    with suppress(OSError):
        if (kept := file.read_bytes())[:32] == blake3(kept[32:]).digest():
            os.utime(file)
            return kept[32:]
    return b""
