"""A delta between two versions on one holder, for a receiver that has missed the drafts in between.

No content is compared: an address that both versions name is the same page. The receiver verifies the result.
"""

from __future__ import annotations

from collections.abc import Iterable, Iterator

from tidepool.checkpoint.capture.encoder import xor_frame
from tidepool.checkpoint.disk.record import Table
from tidepool.checkpoint.disk.version import Reader, pack_batches
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import PAGE, Array, find, np, to_masks
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.wire import codec, messages
from tidepool.checkpoint.wire.messages import Frame

_PATIENCE = 8  # after so many frames in a row that XOR did not help, it is tried on only one in so many


class Difference:
    def __init__(self, manifest: Manifest, table: Table, base: Reader) -> None:
        """The caller holds a claim on the table's slots."""
        self._manifest, self._table, self._base = manifest, table, base
        self.rows = np.flatnonzero(base.manifest.rows_named(manifest.names) < 0)

    def page_bytes(self) -> int:
        return PAGE * sum(
            int(self._compare(self.rows[span])[2].sum()) for span in spill.spans(len(self.rows))
        )

    def frames(self, ready: Iterable[Array], most_rows: int) -> Iterator[Frame]:
        """`ready` gives `rows`, some at a time."""
        misses, manifest, base = 0, self._manifest, self._base
        for rows in (some[span] for some in ready for span in spill.spans(len(some))):
            sources, formers, sent = self._compare(rows)
            for some in pack_batches(rows, sent.sum(axis=1), messages.PLAIN_FRAME_PAGES, most_rows):
                at = np.searchsorted(rows, some)
                flags, frame = sent[at], None
                packed = base.read_packed(manifest, self._table, some, flags)
                if formers[at][flags].any() and (misses < _PATIENCE or not misses % _PATIENCE):
                    former = base.read_unverified(formers[at][flags])
                    frame = xor_frame(some, sources[at], flags, packed.unpack(), former)
                misses = 0 if frame else misses + 1
                yield frame or codec.packed_frame(
                    some.tolist(), sources[at].tolist(), to_masks(flags).tolist(), packed
                )

    def _compare(self, rows: Array) -> tuple[Array, Array, Array]:
        """The base's rows at the same places, their addresses, and flags for the pages that differ."""
        sources = find(self._base.manifest.places, self._manifest.places[rows])
        own, formers = self._table.addresses[rows], self._base.table.take(sources).addresses
        return sources, formers, (own != 0) & (own != formers)
