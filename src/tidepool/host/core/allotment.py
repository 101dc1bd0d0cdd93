"""What an instance takes of its host's slots, memory and disk, and what others may borrow of that."""

from tidepool.host.core.run import Run
from tidepool.host.core.slowdown import Slowdown
from tidepool.model.fleet import fixed_disk
from tidepool.model.growth import NOTHING
from tidepool.model.host_messages import Phase, Prepare
from tidepool.model.sharing import unused_memory

_SLOT_PHASES = frozenset({Phase.PREPARING, Phase.READY, Phase.RUNNING})


class Allotment:
    def __init__(self, order: Prepare, run: Run, *, will_run: bool) -> None:
        self.needs = order.record.needs
        self.grown = NOTHING  # those of `needs` that the host has raised, until the record has them
        self.has_directory = True
        self.is_vacated = False  # its directory will grow no more, so its last capture may have the rest
        self.memory_room = 0  # if the directory is in memory, the most that it and the job may take
        self.unused_memory = unused_memory(order.record, order.spec) if order.may_share else 0
        self.is_guest = False  # it came when its memory was promised to others, and leaves if they need it
        self.makes_way = False  # they do
        self.is_extra = False  # see `InstanceReport`
        self.slowdown = Slowdown(order.record.shared_seconds)
        self.used_disk = 0
        self.shared_disk = 0  # of its `disk`, taken by the copy that it came from
        self.borrowed_disk = 0  # of its `disk`, taken by its software or by copies that cannot leave
        self.steady_bytes = 0  # of its state, which its next capture is unlikely to hold
        self.cramped_captures = 0  # snapshots that found no room
        first = order.spec.first_files
        self._inputs_bytes = first.size if first and not order.record.checkpoint else 0
        self._extra_bytes = fixed_disk(order.spec)
        self._run, self._will_run = run, will_run

    @property
    def has_slot(self) -> bool:
        return self._will_run and self._run.phase in _SLOT_PHASES

    @property
    def memory_bytes(self) -> int:
        if self.has_slot:
            return self.memory_room or self.needs.memory
        return max(self.memory_room - self.needs.memory, 0) if self.has_directory else 0

    @property
    def disk_bytes(self) -> int:
        """While its inputs are being unpacked, they are on the disk twice."""
        unpacking = self._inputs_bytes if self._run.phase is Phase.PREPARING else 0
        return self.needs.disk + self._extra_bytes + unpacking - self.unused_disk if self.has_directory else 0

    @property
    def unused_disk(self) -> int:
        """What copies may have of its `disk`. The steady part of a directory in memory seldom overflows."""
        spared = max(self.steady_bytes if self.memory_room else 0, self.shared_disk + self.borrowed_disk)
        spared = self.needs.disk if self.is_vacated else spared
        return max(min(spared, self.needs.disk - self.used_disk), 0)

    @property
    def overflow_bytes(self) -> int:
        """What its captures may take of its `disk`, if its directory is in memory or they lacked room."""
        may_borrow = self.memory_room or self.cramped_captures
        return max(self.needs.disk - self.unused_disk - self.used_disk, 0) if may_borrow else 0
