"""What every imitated process shares: time, chance, the network, what is stored, and the trace."""

from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable, Mapping
from itertools import count
from random import Random

from drills.chaos.barriers import Barriers
from drills.chaos.describe import describe
from drills.chaos.hardware import Hardware
from drills.chaos.layout import MIDNIGHT, Layout
from drills.chaos.ledger import Ledger
from drills.chaos.network import End, Network
from drills.chaos.process import Process
from drills.chaos.traffic import Traffic
from drills.chaos.vault import Vault
from drills.simulator.clock import Clock
from tidepool.broker.core import Batch
from tidepool.model.host_messages import JobOrder, JobReport


class Stage(ABC):
    machines: Mapping[str, Hardware]

    def __init__(self, layout: Layout, seed: int, trace: Callable[[str], None] | None) -> None:
        self.layout = layout
        self.random = Random(seed)
        self.clock = Clock()
        self.reached: Counter[str] = Counter()
        self.wall_errors: dict[str, float] = {}
        self.repeat_share = 0.0  # of the orders and reports about jobs
        self.jobs_linger = True
        self.extra_prepare_seconds = 0.0
        self.copies_share_rot = False  # as a store's do, whose versions share blocks
        self.may_overrun = False  # a controller's bound on its rounds for one event
        self.may_err = False
        self.barriers = Barriers()
        self._trace = trace
        self._ids = count(1)
        self.traffic = Traffic(self.clock, self.note)
        self.network = Network(self.clock, self.random, self._overhear)
        self.vault = Vault()
        self.ledger = Ledger(self._note_write)

    def run(self, seconds: float) -> None:
        self.clock.run(self.clock.now + seconds, lambda: None)

    def run_until(self, done: Callable[[], object], seconds: float, step: float = 0.25) -> bool:
        deadline = self.clock.now + seconds
        while not done():
            if self.clock.now >= deadline:
                return False
            self.run(step)
        return True

    def new_id(self, kind: str) -> str:
        return f"{kind}{next(self._ids)}"

    def new_process(self, node: str) -> Process:
        return Process(self.clock, node, self.random.choice((0.0, 100.0, 1e6)))

    def wall(self, node: str) -> float:
        return MIDNIGHT + self.clock.now + self.wall_errors.get(node, 0.0)

    def log(self, *words: object) -> None:
        if self._trace:
            self._trace(f"{self.clock.now:9.3f} {' '.join(map(describe, words))}")

    def note(self, event: str, *details: object) -> None:
        """Counts something that the faults are meant to bring about."""
        self.reached[event] += 1
        if details:
            self.log(f"** {event}:", *details)

    def send(self, end: End, message: object) -> None:
        """Between a host and a controller. An order may come again much later, as from another campus."""
        end.send(message)
        if self.repeat_share and self.random.random() < self.repeat_share:
            if isinstance(message, JobReport):
                end.send(message)
            elif isinstance(message, JobOrder):
                self.note("an order was repeated late")
                end.process.after(self.random.uniform(0, 2) ** 3, end.send, message)

    @abstractmethod
    def _note_write(self, batch: Batch) -> None: ...

    @abstractmethod
    def _overhear(self, sender: str, receiver: str, message: object) -> None: ...
