"""A short-lived process that tags its share of a job's blocks, and stages those whose tags it does not know.

It is a process so that it has a core to itself, and so that the SIGBUS from a file cut short or a bad sector
kills nothing else. `crew` starts it and gives it orders, and it ends when its socket does.

A block's *tag* is its GMAC under a key that is new for each capture. No job sees a key or a tag, so two
different blocks share a tag with a chance below 2^-115, whatever their content.
"""

import gc
import marshal
import mmap
import os
import resource
import socket
import sys
from array import array
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from functools import partial
from io import BufferedRWPair
from typing import Any, NamedTuple

from experiments.copy_on_runner.survey import READ_FLAGS, Names, folders, is_large, open_regular
from experiments.copy_on_runner.tag_sets import TAG_BYTES, TagSet
from tidepool.checkpoint.tables.arrays import BLOCK

LENGTH_BYTES = 4  # before each answer
_MAX_MAPPINGS = 256  # each takes a descriptor
_MAX_LISTINGS_BYTES = 64 * 2**20  # from all the sweepers, since the agent holds them together

Identity = tuple[int, int]  # a device and an inode


class Listed(NamedTuple):
    """What a sweep finds of one entry. It travels as a plain tuple."""

    st_mode: int
    st_mtime_ns: int
    st_size: int
    st_nlink: int
    st_dev: int
    st_ino: int
    content: bytes | None  # a link's target, or the tags of a small file's blocks


def tagger(key: bytes) -> Callable[[bytes | memoryview], bytes]:
    from cryptography.hazmat.primitives.ciphers.aead import AESGCM  # 6 MiB, which an idle agent is spared

    # One nonce will do, since nothing is encrypted and the tags are as secret as the key.
    return partial(AESGCM(key).encrypt, bytes(12), b"")


class _Sweeper:
    """While the job is `still`, any trouble ends the process. While it runs, a sweep is only preparation."""

    def __init__(self, top: str, staging: int, key: bytes, known: int) -> None:
        self._top = top
        self._staging = os.fdopen(staging, "wb", BLOCK // 2)
        self._tag = tagger(key)
        self._known = TagSet(known)
        self._mappings: dict[Identity, memoryview] = {}
        self._staged_tags, self._staged_lengths = bytearray(), array("I")
        self._still, self._room = False, 0

    def obey(
        self, method: str, still: bool, room: int, arguments: tuple[Any, ...]
    ) -> tuple[Any, bytes, bytes]:
        """Returns the answer, and the tags and lengths of what it has added to its staging file."""
        self._still, self._room = still, room
        self._staged_tags, self._staged_lengths = bytearray(), array("I")
        answer = getattr(self, method)(*arguments)
        self._staging.flush()
        return answer, bytes(self._staged_tags), self._staged_lengths.tobytes()

    def list_share(
        self, turn: int, turns: int, large: int, max_entries: int
    ) -> tuple[list[Names], int, bytearray]:
        """Returns the large files, how many blocks the others have, and if the job is still a listing.

        That is one marshalled value after another: a folder's path, and then each of its entries as a
        name, a zero byte and the marshalled `Listed`, so that they sort by name as they are.
        """
        listing, large_files, tag_bytes = bytearray(), [], 0
        for path, folder, entries in folders(self._top, max_entries, self._still):
            share = [entry for entry in entries if entry.inode() % turns == turn]
            listing += marshal.dumps(path) if share and self._still else b""
            for entry in share:
                try:
                    if not entry.is_file(follow_symlinks=False):
                        it, content = _look_at(folder, entry)
                    else:
                        it, content = self._read(folder, entry.name, large)
                        if content is None:
                            large_files.append((*path, entry.name))
                        else:
                            tag_bytes += len(content)
                except OSError:
                    if self._still:
                        raise
                    continue
                if not self._still:
                    continue
                facts = it.st_mode, it.st_mtime_ns, it.st_size, it.st_nlink, it.st_dev, it.st_ino
                listing += marshal.dumps(os.fsencode(entry.name) + b"\0" + marshal.dumps((*facts, content)))
                if len(listing) * turns > _MAX_LISTINGS_BYTES:
                    raise OSError("The directory's names and links are too long")
        return large_files, tag_bytes // TAG_BYTES, listing

    def tag_blocks(self, files: list[tuple[Names, bytes]]) -> list[bytearray]:
        """For each large file, the tags of the blocks at those positions."""
        answers = []
        for path, positions in files:
            with suppress(*(() if self._still else (OSError, ValueError))):
                answers.append(tags := bytearray())
                for block in self._blocks_of(path, positions):
                    tags += self._secure(block)
        return answers

    def _read(self, folder: int, name: str, large: int) -> tuple[os.stat_result, bytes | None]:
        file = os.open(name, READ_FLAGS, dir_fd=folder) if self._still else open_regular((name,), folder)
        try:
            status = os.fstat(file)
            size = status.st_size
            if 0 < size <= BLOCK:
                return status, self._secure(_read_block(file, size, 0))
            if is_large(status, large):
                return status, None
            return status, b"".join(
                [self._secure(_read_block(file, size, at)) for at in range(0, size, BLOCK)]
            )
        finally:
            os.close(file)

    def _blocks_of(self, path: Names, positions: bytes) -> Iterator[bytes | memoryview]:
        with ExitStack() as cleanup:
            file = open_regular((self._top, *path))
            cleanup.callback(os.close, file)
            status = os.fstat(file)
            identity = status.st_dev, status.st_ino  # no other file can get it while this one is mapped
            if identity not in self._mappings and len(self._mappings) < _MAX_MAPPINGS:
                self._mappings[identity] = memoryview(mmap.mmap(file, 0, prot=mmap.PROT_READ))
            view = self._mappings.get(identity, memoryview(b""))
            last_mapped = min(len(view), status.st_size) - BLOCK
            for position in memoryview(positions).cast("I"):
                at = position * BLOCK
                yield view[at : at + BLOCK] if at <= last_mapped else _read_block(file, status.st_size, at)

    def _secure(self, block: bytes | memoryview) -> bytes:
        tag = self._tag(block)
        if tag in self._known:
            return tag
        if len(block) > self._room:
            if self._still:
                raise OSError("There is no room to stage a block")
            return tag
        if not self._still:  # the job may write between two reads, and the tag must be that of what is staged
            tag = self._tag(block := bytes(block))
        try:
            self._room -= self._staging.write(block)
        except OSError:
            sys.exit(1)  # part of it may have been written, which would misplace every later block
        self._known.add(tag)
        self._staged_tags += tag
        self._staged_lengths.append(len(block))
        return tag


def _look_at(folder: int, entry: os.DirEntry[str]) -> tuple[os.stat_result, bytes | None]:
    target = os.readlink(os.fsencode(entry.name), dir_fd=folder) if entry.is_symlink() else None
    return os.lstat(entry.name, dir_fd=folder), target


def _read_block(file: int, size: int, at: int) -> bytes:
    wanted = max(min(BLOCK, size - at), 0)
    if len(block := os.pread(file, wanted, at)) != wanted or not wanted:
        raise OSError("A file changed while it was being read")
    return block


def _answer(link: BufferedRWPair, answer: bytes) -> None:
    link.write(len(answer).to_bytes(LENGTH_BYTES))
    link.write(answer)
    link.flush()


def _serve(link: BufferedRWPair) -> None:
    tagger(bytes(16))  # loads the library while the agent is still busy
    sweeper = _Sweeper(*marshal.loads(marshal.load(link)))
    while True:
        _answer(link, marshal.dumps(sweeper.obey(*marshal.loads(marshal.load(link)))))


if __name__ == "__main__":
    gc.disable()
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    try:
        _serve(socket.socket(fileno=0).makefile("rwb"))
    except (OSError, ValueError, EOFError, KeyboardInterrupt):
        sys.exit(1)  # the agent does without it
