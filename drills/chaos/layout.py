"""A small pool: its machines, links and tuning."""

from dataclasses import dataclass, field
from enum import Enum, auto
from math import inf
from random import Random

from tidepool.broker.core import Settings
from tidepool.model.fleet import CampusPlan, LabPlan, Offer
from tidepool.model.host_messages import HANDS_IN, OVERLAPS
from tidepool.model.line import SKIPS, TRIALS
from tidepool.model.platforms import ANYWHERE, Cpu, Platform
from tidepool.model.process_limits import ProcessLimits
from tidepool.model.spec import FEATURES, SNAPSHOTS, Resources
from tidepool.policy.tuning import Tuning

MIB = 1 << 20
SLOT = Resources(256 * MIB, 128 * MIB, 1)
PLATFORM = Platform("debian-12", Cpu(b"\x01", "7"))
MIDNIGHT = 20_000 * 86_400.0  # the wall clock when a run begins


class Engine(Enum):
    PROVEN = auto()
    UNPROVEN = auto()


_OF_OLD_HOSTS = FEATURES[: FEATURES.index("only_inputs") + 1]
_FEATURES = {
    Engine.PROVEN: FEATURES,
    Engine.UNPROVEN: tuple(name for name in FEATURES if name != SNAPSHOTS),
}


@dataclass(frozen=True)
class Desktop:
    name: str
    campus: str
    lab: str
    slots: int = 1
    spare_disk: int = 2048 * MIB
    labels: tuple[str, ...] = ()
    architecture: str = "x86_64"
    dialable: bool = True
    network_rate: int | None = None
    daily_writes: int | None = None
    platform: Platform = PLATFORM
    engine: Engine = Engine.PROVEN
    slot_memory: int = SLOT.memory
    limits: ProcessLimits | None = None
    jobs_a_core: int = 0  # as a host of 0.5.1
    sees_signals: bool = False
    is_old: bool = False  # see old_hosts.py

    @property
    def offer(self) -> Offer:
        features = (*_FEATURES[self.engine], TRIALS, SKIPS, OVERLAPS, HANDS_IN)
        total = Resources(self.slots * self.slot_memory, self.slots * SLOT.disk + self.spare_disk, self.slots)
        return Offer(
            self.slots,
            total,
            self.architecture,
            self.labels,
            network_rate=self.network_rate,
            daily_writes=self.daily_writes,
            limits=self.limits,
            jobs_a_core=self.jobs_a_core,
            features=tuple(each for each in features if each in _OF_OLD_HOSTS) if self.is_old else features,
            platform=self.platform if self.engine is Engine.PROVEN else None,
        )

    def can_resume(self, saved: Platform | None) -> bool:
        """Apart from the product's rule, so that a fault in that shows."""
        if saved is None:
            return True
        if self.engine is not Engine.PROVEN:
            return False
        own = self.platform
        is_alike = (own.os, own.cpu.registers) == (saved.os, saved.cpu.registers)
        return saved == ANYWHERE or (is_alike and not saved.cpu.features[0] & ~own.cpu.features[0])


@dataclass(frozen=True)
class Layout:
    desktops: tuple[Desktop, ...]
    plans: tuple[CampusPlan, ...] = ()
    brokers: int = 1
    tuning: Tuning = field(default_factory=Tuning)
    settings: Settings = field(default_factory=Settings)
    imitates_snapshots: bool = False  # otherwise they too are taken at safe points, and need free disk

    @property
    def erased(self) -> set[str]:
        return {lab.name for plan in self.plans for lab in plan.labs if lab.erased}

    def can_keep(self, labs: set[str]) -> bool:
        """Whether copies in those labs make a save."""
        has_others = any(desktop.lab not in self.erased for desktop in self.desktops)
        return len(labs) > 1 and not (has_others and labs <= self.erased)

    @property
    def campuses(self) -> list[str]:
        return list(dict.fromkeys(desktop.campus for desktop in self.desktops))


def grid(campus: str, labs: int, hosts_per_lab: int) -> tuple[Desktop, ...]:
    """Hosts named as in "north-a1", in labs named as in "north-a"."""
    return tuple(
        Desktop(f"{campus}-{lab}{number}", campus, f"{campus}-{lab}")
        for lab in "abcdefgh"[:labs]
        for number in range(1, hosts_per_lab + 1)
    )


def random_layout(random: Random, *, may_move_jobs: bool) -> Layout:
    desktops: list[Desktop] = []
    plans = []
    for campus in ("north", "south", "west")[: random.choice((1, 1, 2, 2, 2, 3))]:
        labs = [f"{campus}-{letter}" for letter in "abcd"[: random.choice((1, 2, 2, 3, 3, 4))]]
        for lab in labs:
            desktops += [_desktop(random, campus, lab, n + 1) for n in range(random.choice((1, 1, 2, 2, 3)))]
        plans.append(_plan(random, campus, labs, may_move_jobs))
    tuning = Tuning(
        first_save_seconds=random.choice((2.0, 20.0)),
        longest_interval_seconds=random.choice((4.0, 12.0, 1800.0)),
        cut_off_seconds=random.choice((20.0, 60.0, 300.0)),
        evacuate_seconds=random.choice((20.0, 60.0)),
        # A draw with one outcome, so that each seed keeps the pool and the faults that it has always had
        exchange_loss_seconds=random.choice((240.0, 240.0)) if may_move_jobs else 240.0,
        # These small pools would otherwise seldom make drafts.
        least_draft_gain=random.choice((-inf, 0.0002)),
        earliest_save=3.0,
        spare_from_seconds=1.0,
    )
    settings = Settings(max_queued=random.choice((3, 1000, 1000)), volume_jobs=random.choice((2, 1000)))
    return Layout(tuple(desktops), tuple(plans), random.choice((1, 3)), tuning, settings)


def _desktop(random: Random, campus: str, lab: str, number: int) -> Desktop:
    return Desktop(
        f"{lab}{number}",
        campus,
        lab,
        slots=random.choice((1, 1, 1, 2, 3)),
        spare_disk=random.choice((80, 400, 2048, 2048)) * MIB,
        labels=("gpu",) if random.random() < 0.3 else (),
        dialable=random.random() < 0.9,
    )


def _plan(random: Random, campus: str, labs: list[str], may_close: bool) -> CampusPlan:
    lab_plans = tuple(
        LabPlan(
            lab,
            link=random.choice((20, 600)) * MIB,
            closes_at=random.randint(40, 200) if may_close and random.random() < 0.15 else None,
        )
        for lab in labs
    )
    return CampusPlan(
        campus, random.choice((4, 30, 120)) * MIB, random.choice((12, 120)) * MIB, labs=lab_plans
    )
