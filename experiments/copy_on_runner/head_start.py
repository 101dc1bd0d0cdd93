"""Gets a job's content into the store while it still runs, so that the pause only catches up.

The large files are copied early. That copy may be torn, which is harmless: its blocks and the base's are
tagged as they lie in the heap. In the pause, sweepers tag every block of the directory and stage those with
new tags. So the pause alone decides what is saved, and `resolve` turns its tags back into blocks afterwards.
"""

from __future__ import annotations

import errno
import os
from contextlib import ExitStack, suppress
from pathlib import Path

from experiments.copy_on_runner import survey
from experiments.copy_on_runner.compare import CHUNK_PAGES, Blocks, Comparer, are_zeros, data_positions
from experiments.copy_on_runner.crew import TAG_TYPE, Crew, Staged
from experiments.copy_on_runner.survey import Names, Survey
from experiments.copy_on_runner.sweeper import Identity, tagger
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import BLOCK, BLOCK_PAGES, PAGE, Array, batches, find, in_parallel, np
from tidepool.checkpoint.tables.entries import MAX_BLOCKS, MAX_FILE_BYTES
from tidepool.checkpoint.tables.manifest import place_keys
from tidepool.model.limits import MAX_FILES

MIN_BYTES = 48 * 2**20  # less work does not pay for starting a process
MIN_BYTES_IN_A_PAUSE = 256 * 2**20  # nor this, if the job has to wait for that too
_TAGGED_PAGES = 128  # at a time, which stay in the processor's cache
_THREADS = 2
_ROTTEN = "The disk has changed a block since it was tagged."
_LOST = "Input/output error: the disk has lost a captured block"


def worth_sweeping(directory: Path, in_pause: bool = False) -> Survey | None:
    with suppress(OSError):
        found = survey.survey(directory, MAX_FILES)
        if found.work >= (MIN_BYTES_IN_A_PAUSE if in_pause else MIN_BYTES):
            return found
    return None


class HeadStart:
    """The *known* blocks are the early copy's, whose owners number its files, and the rest of the base's."""

    def __init__(self, comparer: Comparer, crew: Crew, directory: Path, to_copy: list[Names]) -> None:
        """Takes about as long as reading the files twice."""
        self.crew = crew
        self.directory = directory
        self.copied: dict[Identity, int] = {}  # each file's number
        self._comparer = comparer
        early = self._copy(directory, to_copy)
        self._early_places = spill.kept(place_keys(early.owners, early.positions))
        self._known, self._lengths = self._with_rest_of_base(early)
        key = os.urandom(16)
        self._tag = tagger(key)
        self._tags = self._tag_known(np.arange(len(self._lengths)))
        crew.brief(key, self._tags)

    def resolve(self, blocks: Blocks, tags: Array, copied: Array) -> None:
        """Makes inherited blocks describe the content with those tags. `copied` has their files' numbers."""
        known, known_order = self._known, spill.kept(np.argsort(self._known.sources))
        is_changed = np.ones(len(tags), bool)
        for span in spill.spans(len(tags)):
            sources = blocks.sources[span]
            rows = find(self._early_places, place_keys(copied[span], blocks.positions[span]))
            by_source = (rows < 0) & (sources >= 0)
            rows[by_source] = find(known.sources, sources[by_source], known_order)
            same = rows >= 0
            same[same] = self._tags[rows[same]] == tags[span][same]
            self._check_early(rows := rows[same])
            blocks.table.put(np.flatnonzero(same) + span.start, known.table.take(rows))
            sources[same] = known.sources[rows]
            is_changed[span] = ~same
        self._compare(blocks, spill.kept(np.flatnonzero(is_changed)), tags)

    def _copy(self, directory: Path, paths: list[Names]) -> Blocks:
        parts, room, base = [], MAX_BLOCKS, self._comparer.base
        for number, path in enumerate(paths):
            with ExitStack() as cleanup:
                try:
                    descriptor = survey.open_regular((str(directory), *path))
                except OSError:
                    continue  # the job has renamed it, say
                cleanup.callback(os.close, descriptor)
                status = os.fstat(descriptor)
                size, identity = status.st_size, (status.st_dev, status.st_ino)
                if size > MAX_FILE_BYTES or not room or self.copied.setdefault(identity, number) != number:
                    continue
                former = base.former_of(base.at(map(os.fsencode, path)), size) if base else -1
                positions = data_positions(descriptor, size // BLOCK * BLOCK, room)
                room -= len(positions)
                parts.append(blocks := self._comparer.inherit_file(number, former, positions))
                self._comparer.update_from_file(blocks, descriptor, size, positions)
        return Blocks.join(parts)

    def _with_rest_of_base(self, early: Blocks) -> tuple[Blocks, Array]:
        """Also returns each block's length."""
        lengths = np.full(len(early.owners), BLOCK, np.int32)
        if not self._comparer.base:
            return early, lengths
        manifest, table = self._comparer.base.reader.manifest, self._comparer.base.reader.table
        rows = _all_but(len(manifest), early.sources)
        rest = Blocks(np.full(len(rows), -1), manifest.positions[rows], rows, table.take(rows))
        sizes = manifest.sizes[manifest.places[rows] >> 32]
        rest_lengths = np.minimum(sizes - rest.positions.astype(np.int64) * BLOCK, BLOCK).astype(np.int32)
        return Blocks.join([early, rest]), spill.joined([lengths, rest_lengths])

    def _check_early(self, rows: Array) -> None:
        """Blocks that the base has no hash for will be hashed as they lie now, perhaps hours later."""
        known, base = self._known, self._comparer.base
        if base:
            rows = rows[
                (known.table.slots[rows] != base.reader.table.take(known.sources[rows]).slots).any(axis=1)
            ]
        if (self._tag_known(rows) != self._tags[rows]).any():
            raise BadCopy(_ROTTEN)

    def _tag_known(self, rows: Array) -> Array:
        tags = spill.zeros(len(rows), TAG_TYPE)
        buffer = np.empty((_TAGGED_PAGES + BLOCK_PAGES, PAGE), np.uint8)
        page_counts = -(-self._lengths[rows] // PAGE)
        for some in batches(np.arange(len(rows)), page_counts, _TAGGED_PAGES, _TAGGED_PAGES):
            slots = self._known.table.slots[rows[some]][np.arange(BLOCK_PAGES) < page_counts[some, None]]
            pages = self._comparer.writer.file.read(slots, buffer)
            tags[some] = self._tags_of(pages, self._lengths[rows[some]])
            spill.shed_now_and_then()
            lost = are_zeros(pages, among=slots != 0)
            tags[np.repeat(some, page_counts[some])[lost]] = b""  # so that they count as changed
        return tags

    def _tags_of(self, pages: Array, lengths: Array) -> Array:
        content = pages.reshape(-1).data
        found = [self._tag(content[start : start + length]) for start, length in _spans(lengths)]
        return np.frombuffer(b"".join(found), TAG_TYPE)

    def _compare(self, blocks: Blocks, changed: Array, tags: Array) -> None:
        """Each tag is that of a staged block, or of a known one that has moved."""
        staged = self.crew.dismiss()
        staged_homes, known_homes = (_homes_of(tags, changed, among) for among in (staged.tags, self._tags))
        for span in spill.spans(len(changed)):
            rows = changed[span]
            self._compare_some(blocks, rows, tags[rows], staged, staged_homes[span], known_homes[span])

    def _compare_some(
        self,
        blocks: Blocks,
        changed: Array,
        tags: Array,
        staged: Staged,
        staged_homes: Array,
        known_homes: Array,
    ) -> None:
        is_staged = staged_homes >= 0
        homes = np.where(is_staged, staged_homes, known_homes)
        if (homes < 0).any():
            raise OSError(errno.EIO, _LOST)
        lengths = np.empty(len(homes), np.int64)
        lengths[is_staged], lengths[~is_staged] = (
            staged.lengths[homes[is_staged]],
            self._lengths[homes[~is_staged]],
        )
        page_counts = -(-lengths // PAGE)

        def compare_chunk(rows: Array) -> None:
            pages = np.zeros((int(page_counts[rows].sum()), PAGE), np.uint8)
            content = pages.reshape(-1).data
            places = zip(is_staged[rows].tolist(), homes[rows].tolist(), _spans(lengths[rows]), strict=True)
            for was_staged, home, (start, length) in places:
                if was_staged:
                    os.preadv(staged.files[home], [content[start : start + length]], staged.offsets[home])
                else:
                    slots = self._known.table.slots[home, : -(-length // PAGE)]
                    self._comparer.writer.file.read(slots, pages[start // PAGE :])
            if (wrong := self._tags_of(pages, lengths[rows]) != tags[rows]).any():
                if self._comparer.base and not is_staged[rows][wrong].any():
                    raise BadCopy(_ROTTEN)
                raise OSError(errno.EIO, _LOST)
            chunk = blocks.take(changed[rows])
            self._comparer.update_from_pages(chunk, pages, page_counts[rows])
            blocks.table.put(changed[rows], chunk.table)
            spill.shed_now_and_then()

        chunks = batches(np.arange(len(changed)), page_counts, CHUNK_PAGES - BLOCK_PAGES, CHUNK_PAGES)
        in_parallel(compare_chunk, list(chunks), _THREADS)


def _homes_of(tags: Array, rows: Array, among: Array) -> Array:
    """Where the tag of each of those rows is `among` others, or -1."""
    homes, order = spill.zeros(len(rows), np.int32), np.argsort(among)
    for span in spill.spans(len(rows)):
        homes[span] = find(among, tags[rows[span]], order)
    return homes


def _all_but(count: int, rows: Array) -> Array:
    return np.flatnonzero(~np.isin(np.arange(count), rows, kind="table"))


def _spans(lengths: Array) -> list[tuple[int, int]]:
    """The start and length of blocks that lie one after another, each from the start of a page."""
    padded = -(-lengths // PAGE) * PAGE
    return list(zip((np.cumsum(padded) - padded).tolist(), lengths.tolist(), strict=True))
