"""A host's copy store and its disk: what is written, and the part of that which would outlast the power."""

from collections import Counter
from collections.abc import Iterable
from random import Random
from typing import TypeAlias

from msgspec.structs import replace

from drills.chaos.program import Lines, State
from tidepool.host.parking import Note
from tidepool.host.servers.memory import Known
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint

Key: TypeAlias = tuple[JobId, Checkpoint]

SHARING = 8  # a job's later copy adds this many times less than its first


class Disk:
    def __init__(self) -> None:
        self.written: dict[Key, State] = {}
        self.synced: dict[Key, State] = {}
        self.notes: dict[JobId, tuple[Note, Lines]] = {}  # of parked captures, with their unsent output
        self.known = Known()
        self.is_full = False

    def sync(self) -> None:
        self.synced = dict(self.written)

    def verify(self, key: Key) -> State | None:
        """A bad copy is set aside."""
        state = self.written.get(key)
        if state and not is_intact(key[1], state):
            del self.written[key]
            return None
        return state

    def lose_power(self, random: Random) -> None:
        """Each unsynced write is kept, lost or torn, and each unsynced deletion may be undone."""
        kept = {
            key: state for key, state in self.synced.items() if key in self.written or random.random() < 0.5
        }
        for key, state in self.written.items():
            if key not in kept and random.random() < 0.5:
                kept[key] = state if random.random() < 0.5 else _rotten(state)
        self.written, self.synced = kept, dict(kept)

    def corrupt(self, key: Key) -> None:
        self.written[key] = _rotten(self.written[key])
        if key in self.synced:
            self.synced[key] = self.written[key]

    def image(self) -> "Disk":
        image = Disk()
        image.written, image.synced, image.known = dict(self.synced), dict(self.synced), self.known
        image.notes = dict(self.notes)
        return image


def added(size: int, beside: int) -> int:
    """What a copy takes beside one of that size, with which it cannot share more than there is."""
    return max(size // SHARING, size - beside)


def stored(copies: Iterable[tuple[JobId, int]]) -> int:
    total, largest = 0, Counter[JobId]()
    for job, size in copies:
        total += added(size, largest[job])
        largest[job] = max(largest[job], size)
    return total


def is_intact(checkpoint: Checkpoint, state: State) -> bool:
    return state.root == checkpoint.root


def _rotten(state: State) -> State:
    return replace(state, lines=(*state.lines[:-1], "rot"))
