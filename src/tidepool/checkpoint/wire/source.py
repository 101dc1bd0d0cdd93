"""What a transfer needs from whatever it sends: a stored version, one that is arriving, or a capture."""

from collections.abc import Iterator, Sequence
from typing import Protocol

from tidepool.checkpoint.tables.arrays import Array
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.wire.messages import Frame, Offer
from tidepool.model.job import Checkpoint


class Source(Protocol):
    """Several transfers may use it at once, each on its own thread. `BadCopy` withdraws it."""

    @property
    def manifest(self) -> Manifest: ...

    @property
    def packing(self) -> float:
        """As in `Offer`."""

    def delta(self, have: Sequence[Checkpoint], most_rows: int) -> tuple[Offer, Iterator[Frame]] | None:
        """Against one of those versions, if it can, in frames of up to `most_rows`.

        Rows that the frames leave out are asked of `whole`.
        """

    def whole(self, rows: Array) -> Iterator[Frame]:
        """Frames that need no base. Raises `NoBase` if it does not hold all of those rows."""
