"""The agent's end of the sweepers of one capture. After an `OSError` or `NoRoom` they are of no more use."""

from __future__ import annotations

import marshal
import os
import socket
import stat
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from io import BytesIO
from pathlib import Path
from typing import Any

from experiments.copy_on_runner import survey, sweeper, tag_sets
from experiments.copy_on_runner.compare import data_positions
from experiments.copy_on_runner.survey import Names, Survey
from experiments.copy_on_runner.sweeper import LENGTH_BYTES, Identity, Listed
from experiments.copy_on_runner.tag_sets import TAG_BYTES
from tidepool import linux
from tidepool.checkpoint.disk.version import PendingVersion
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import BLOCK, Array, np
from tidepool.checkpoint.tables.entries import MAX_BLOCKS, MAX_FILE_BYTES
from tidepool.model.limits import MAX_FILES

TAG_TYPE = f"S{TAG_BYTES}"
ANSWER_SECONDS = 60.0
BYTES_PER_SWEEPER = 32 * 2**20
MAX_SWEEPERS = 8  # they are faster than a desktop's memory
_STRIPE_BLOCKS = 32  # sweepers take turns at this many, so that they share any stretch of change


@dataclass
class LargeFile:
    path: Names
    positions: Array  # of the blocks that are not holes
    tags: Array


@dataclass
class Staged:
    """The blocks that the sweepers have staged."""

    tags: Array
    files: Array  # descriptors
    offsets: Array
    lengths: Array


@dataclass
class Sweep:
    """The whole directory at one moment, with a tag in place of each block."""

    top: os.stat_result
    large_files: dict[Identity, LargeFile]
    listings: list[bytes]

    def entries(self) -> Iterator[tuple[int, bytes, Listed]]:
        """The depth, name and facts of each: parents first, and then by name. It uses the listings up."""
        folders: defaultdict[Names, list[bytes]] = defaultdict(list)
        while self.listings:
            _add_listing(self.listings.pop(), folders)

        def below(folder: Names) -> Iterator[tuple[int, bytes, Listed]]:
            pending = folders.pop(folder, [])
            pending.sort(reverse=True)
            while pending:
                name, _, facts = pending.pop().partition(b"\0")
                yield len(folder) + 1, name, (listed := Listed._make(marshal.loads(facts)))
                if stat.S_ISDIR(listed.st_mode):
                    yield from below((*folder, os.fsdecode(name)))

        return below(())


def _add_listing(listing: bytes, folders: defaultdict[Names, list[bytes]]) -> None:
    stream, entries = BytesIO(listing), []
    while stream.tell() < len(listing):
        if isinstance(value := marshal.load(stream), bytes):
            entries.append(value)
        else:
            entries = folders[value]


class _Member:
    def __init__(self, staging: int, known: int) -> None:
        self.staging = staging  # its own, because the kernel lets only one write to a file at a time
        self.staged_tags, self.staged_lengths = bytearray(), bytearray()
        self.staged_bytes = 0
        self._socket, theirs = socket.socketpair()
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-m", sweeper.__name__],
                stdin=theirs.fileno(),
                stdout=subprocess.DEVNULL,
                pass_fds=[staging, known],
            )

    def send(self, *message: Any) -> None:
        self._socket.settimeout(ANSWER_SECONDS)
        self._socket.sendall(marshal.dumps(marshal.dumps(message)))  # the outer gives the length

    def answer(self) -> Any:
        try:
            with self._socket.makefile("rb") as answers:
                answer, tags, lengths = marshal.loads(
                    answers.read(int.from_bytes(answers.read(LENGTH_BYTES)))
                )
        except EOFError:
            raise OSError("A sweeper has given up") from None
        self.staged_tags += tags
        self.staged_lengths += lengths
        self.staged_bytes += int(np.frombuffer(lengths, np.uint32).sum())
        return answer

    def kill(self) -> None:
        self._process.kill()

    def close(self) -> None:
        self._socket.close()
        self.kill()
        self._process.wait()


class Crew:
    def __init__(self, directory: Path, found: Survey, scratch: PendingVersion, folder: Path) -> None:
        """Stages in `folder`, on the account of `scratch`. Closing that ends the sweepers."""
        self._top = str(directory)
        self._scratch = scratch
        count = min(MAX_SWEEPERS, len(os.sched_getaffinity(0)), max(found.work // BYTES_PER_SWEEPER, 1))
        # What each may stage in all, before the pause and then for its small files.
        self._early_room = (found.small_bytes + found.large_bytes // 4) // count
        self._room = (2 * found.small_bytes + found.large_bytes) // count + survey.LARGE_FILE_BYTES
        scratch.reserve(self._room * count)
        self._known = linux.memfd_create("tags")
        scratch.cleanup.callback(os.close, self._known)
        self._members: list[_Member] = []
        for _ in range(count):
            staging = scratch.cleanup.enter_context(tempfile.TemporaryFile(dir=folder))  # noqa: SIM115
            self._members.append(member := _Member(staging.fileno(), self._known))
            scratch.cleanup.callback(member.close)

    def brief(self, key: bytes, known_tags: Array) -> None:
        """Comes first. A block with one of those tags is never staged."""
        tag_sets.share(known_tags, self._known)
        for member in self._members:
            member.send(self._top, member.staging, key, self._known)

    def sweep(self, still: bool) -> Sweep:
        """The result holds only if the job is `still`. Otherwise this maps its files and stages changes."""
        turns = len(self._members)
        orders = [(turn, turns, survey.LARGE_FILE_BYTES, MAX_FILES) for turn in range(turns)]
        paths, counts, listings = zip(*self._ask("list_share", still, self._room, orders), strict=True)
        files = self._find_blocks([path for share in paths for path in share], sum(counts), still)
        self._tag_blocks(list(files.values()), still)
        return Sweep(os.lstat(self._top), files, list(listings))

    def dismiss(self) -> Staged:
        """Ends the sweepers."""
        parts = []
        for member in self._members:
            member.kill()
            tags = np.frombuffer(member.staged_tags, TAG_TYPE)
            lengths = np.frombuffer(member.staged_lengths, np.int32)
            offsets = np.cumsum(lengths, dtype=np.int64) - lengths
            parts.append((tags, np.full(len(tags), member.staging, np.int32), offsets, lengths))
            member.staged_tags, member.staged_lengths = bytearray(), bytearray()
        return Staged(*(spill.joined(list(column)) for column in zip(*parts, strict=True)))

    def close(self) -> None:
        self._scratch.close()

    def _find_blocks(self, paths: list[Names], blocks: int, still: bool) -> dict[Identity, LargeFile]:
        survey.require_few(paths)
        files: dict[Identity, LargeFile] = {}
        for path in paths:
            with suppress(*(() if still else (OSError,))):
                status, positions = _blocks_of(self._top, path, max(MAX_BLOCKS + 1 - blocks, 1))
                blocks += len(positions)
                files[status.st_dev, status.st_ino] = LargeFile(
                    path, spill.kept(positions), spill.zeros(len(positions), TAG_TYPE)
                )
        if blocks > MAX_BLOCKS:
            raise OSError("The directory holds too much")
        return files

    def _tag_blocks(self, files: list[LargeFile], still: bool) -> None:
        turns = len(self._members)
        takers = [
            ((np.arange(len(file.positions)) // _STRIPE_BLOCKS + at) % turns).astype(np.int8)
            for at, file in enumerate(files)
        ]
        shares = [
            [(file, taker == turn) for file, taker in zip(files, takers, strict=True)]
            for turn in range(turns)
        ]
        most = sum(member.staged_bytes for member in self._members) + sum(map(len, takers)) * BLOCK
        if still:
            self._scratch.reserve(most)
        orders = [
            ([(file.path, file.positions[rows].tobytes()) for file, rows in share],) for share in shares
        ]
        answers = self._ask("tag_blocks", still, most, orders)
        for share, answer in zip(shares, answers, strict=True) if still else ():
            for (file, rows), tags in zip(share, answer, strict=True):
                file.tags[rows] = np.frombuffer(tags, TAG_TYPE)

    def _ask(self, method: str, still: bool, room: int, orders: list[Any]) -> list[Any]:
        for member, arguments in zip(self._members, orders, strict=True):
            member.send(method, still, (room if still else self._early_room) - member.staged_bytes, arguments)
        return [member.answer() for member in self._members]


def _blocks_of(top: str, path: Names, at_most: int) -> tuple[os.stat_result, Array]:
    descriptor = survey.open_regular((top, *path))
    try:
        status = os.fstat(descriptor)
        if status.st_size > MAX_FILE_BYTES:
            raise OSError(f"{path[-1]!r} is too long")
        return status, data_positions(descriptor, status.st_size, at_most)
    finally:
        os.close(descriptor)
