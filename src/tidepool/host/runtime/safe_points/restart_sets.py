"""Learns which restart files a program writes together, so that it is saved only after the last of them.

Nothing announces that a set is complete. But a program writes a set's files close together, and then computes
for much longer. So a file ends its set if a quiet time follows it, and a set is as large as the last few.
Times are the writer's own: they leave out the waits for a checkpoint or for a CPU.
"""

from collections import Counter, deque
from collections.abc import Set

QUIET_SHARE = 0.25  # of the time that the program computes between two sets
LONGEST_QUIET_SECONDS = 30.0
FIRST_QUIET_SECONDS = 1.0  # the least, until the program has shown its rhythm, if the globs name every file
RHYTHM_SECONDS = 5.0
MEMORY_OF_GAPS = 4.0  # a gap is forgotten after so many times its length, or one stall would stop all saves
REMEMBERED_SETS = 3
HOLDS_IN_VAIN = 2  # in a row, after which the other writers are taken to need the one that was held
MAX_NAMES = 10_000


class RestartSets:
    def __init__(self, globs: int) -> None:
        self._globs = frozenset(range(globs))
        self._missing = set(self._globs)  # since the last set after which none was
        self._now = 0.0
        self._first_at: float | None = None
        self._gaps: list[tuple[float, float]] = []  # each with its end; the lengths fall
        self._current: Counter[int] = Counter()  # files, by the process that finished them
        self._earlier: deque[Counter[int]] = deque(maxlen=REMEMBERED_SETS)
        self._names: dict[bytes, bool] = {}  # whether each is in the current set
        self._has_cycled = False
        self._first_quiet = FIRST_QUIET_SECONDS
        self.holds_in_vain = 0  # of a writer, while the others did not complete its set
        self.let_go: set[int] = set()  # for that reason, in this set

    @property
    def quiet_seconds(self) -> float:
        """After the last file of a set, for which no restart file must be touched."""
        is_known = (
            len(self._earlier) == REMEMBERED_SETS and self._now - (self._first_at or 0) > RHYTHM_SECONDS
        )
        return max(self._boundary, 0 if self._has_cycled or is_known else self._first_quiet)

    @property
    def missing_globs(self) -> Set[int]:
        return self._missing

    @property
    def is_whole(self) -> bool:
        return not self._missing and self._current.total() >= max(
            map(Counter.total, self._earlier), default=0
        )

    @property
    def has_run_ahead(self) -> bool:
        """Whether a writer that was let go has finished more than its share."""
        return any(self._current[pid] > self._share_of(pid) for pid in self.let_go)

    def passed(self, seconds: float) -> None:
        """The time since a restart file was last touched, as another is, with none open in between."""
        self._now += seconds
        if self._current and seconds >= self._boundary:
            self._earlier.append(self._current)
            self._begin_set()
        kept = [
            (gap, end) for gap, end in self._gaps if gap > seconds and self._now - end < MEMORY_OF_GAPS * gap
        ]
        self._gaps = [*kept, (seconds, self._now)]
        self._first_at = self._now if self._first_at is None else self._first_at

    def finished(
        self, pid: int, path: bytes, globs: Set[int], replaces: bool, is_named: bool = False
    ) -> bool:
        """Whether that may be the last file that the process has for this set."""
        if not is_named:  # so nothing says how many more belong with it
            self._first_quiet = LONGEST_QUIET_SECONDS
        if replaces and path in self._names and not self._has_cycled:
            self._has_cycled = True
            self._gaps = [(gap, end) for gap, end in self._gaps if end != self._first_at]  # its start
            if self._names[path]:  # which took so long that a gap between sets passed for none
                self._begin_set()
        if len(self._names) > MAX_NAMES:
            self._names.clear()
        self._names[path] = True
        self._current[pid] += 1
        self._missing -= globs
        return self._may_be_done(pid)

    def removed(self, pid: int, path: bytes) -> bool:
        """Whether the set may end with that. It is not counted, as old files go only at times."""
        if path in self._names:
            self._names[path] = False
        return any(self._names.values()) and self._may_be_done(pid)

    def _may_be_done(self, pid: int) -> bool:
        """Ranks write in set after set, where a helper such as `cp` is a new process each time."""
        sets = Counter(writer for each in (*self._earlier, self._current) for writer in each)
        ranks = {writer for writer, count in sets.items() if count > 1 or len(self._earlier) == 1} - {pid}
        is_one_of_several = any(pid in each and not ranks.isdisjoint(each) for each in self._earlier)
        if not is_one_of_several:
            return self.is_whole
        is_done = self._current[pid] >= self._share_of(pid)
        if is_done and not self.is_whole and self.holds_in_vain >= HOLDS_IN_VAIN:
            self.let_go.add(pid)
            return False
        return is_done

    def _share_of(self, pid: int) -> int:
        return max(each[pid] for each in self._earlier)

    @property
    def _boundary(self) -> float:
        return min(QUIET_SHARE * self._gaps[0][0], LONGEST_QUIET_SECONDS) if self._gaps else 0.0

    def _begin_set(self) -> None:
        self._current, self._names = Counter(), dict.fromkeys(self._names, False)
        self.let_go = set()
        self._missing = self._missing or set(self._globs)
