"""Lists the places at which a job is often trapped, so a new program rewrites a library's in one trip."""

from tidepool.drivers.snapshot.identity.layout import PAGE, PLACE
from tidepool.drivers.snapshot.init.job import Process

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from collections.abc import Callable

_OFTEN = 8  # every new program pays for a listed place, whether it calls from there or not
_MOST_LISTED = PAGE // PLACE.size - 1
_MOST_COUNTED = 10_000


class Places:
    def __init__(self, write: "Callable[[bytes, int], object]") -> None:
        """That writes to the page after the table."""
        self._write = write
        self._counts: dict[tuple[int, int, bytes], int] = {}
        self._listed = 0

    def note(self, thread: int, number: int, site: int, before: bytes) -> None:
        if len(self._counts) > _MOST_COUNTED:
            self._counts.clear()
        key = (site % PAGE, number, before)
        count = self._counts[key] = self._counts.get(key, 0) + 1
        if count != _OFTEN or self._listed == _MOST_LISTED:
            return
        try:
            mapping = next(each for each in Process(thread).mappings if each.start <= site < each.end)
            if mapping.inode and mapping.rights == "r-xp":
                file = mapping.inode % 0xFFFF + 1  # also in engine/shim/sites.c
                place = PLACE.pack((site - mapping.start + mapping.offset) % 2**32, file, number, before)
                self._write(place, self._listed * PLACE.size)
                self._listed += 1
        except (OSError, StopIteration):  # it has ended
            self._counts[key] -= 1
