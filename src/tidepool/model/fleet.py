"""The machines of a pool and the links between them. Rates are bytes a second."""

from enum import StrEnum
from functools import lru_cache
from typing import Protocol

from msgspec import Struct

from tidepool.model.flavours import Flavour
from tidepool.model.hardware import Cards
from tidepool.model.ids import Address, CampusName, HostName, JobId, LabName, RunId
from tidepool.model.job import JobRecord
from tidepool.model.platforms import Platform
from tidepool.model.process_limits import ProcessLimits
from tidepool.model.spec import SNAPSHOTS, JobSpec, Resources

GBIT = 125_000_000
WAKE_ON_LAN = "wake-on-lan"  # the `wake_command` that agents have built in
MAX_WAKE_COMMAND = 500
MAX_WATTS = 10_000
ALLOW_UNSAFE = "It takes no jobs unless the fleet file has unsafe_hosts = true for its lab or campus."


class LabPlan(Struct, frozen=True):
    name: LabName
    link: int = 5 * GBIT
    closes_at: int | None = None  # seconds after midnight on the campus's clock
    power: str | None = None  # a campus's labs with the same name here lose power together
    unsafe_hosts: bool = False  # they take jobs in spite of `Offer.unsafe`
    erased: bool = False  # its hosts' disks are empty after each boot
    wake_command: str = ""  # which a host runs for each sleeping one that jobs need
    watts: float = 0.0  # that a host draws while it has a job


class CampusPlan(Struct, frozen=True):
    """What an administrator says of a campus. A lab that is not listed gets the defaults."""

    name: CampusName
    uplink: int = GBIT
    host_link: int = GBIT
    share: float = 0.5  # of a campus or lab link that the pool may use
    timezone: str = "UTC"
    labs: tuple[LabPlan, ...] = ()
    drained: tuple[LabName | HostName, ...] = ()  # take nothing new, and give up their jobs and copies
    unsafe_hosts: bool = False  # as in `LabPlan`, for every lab
    relay_link: int | None = None  # the most that its relay may carry
    daily_writes: int = 80 << 30  # to its hosts' disks, on average
    restarts_at: int | None = None  # all its hosts do; as `LabPlan.closes_at`
    links_brokers: bool = False  # its uplink lies between two brokers; the leader sets this

    def drains(self, host: "HostInfo") -> bool:
        return host.lab in self.drained or host.name in self.drained


def least_room(footprint: int) -> int:
    """The memory that a job of that footprint must be given, for its directory to live there."""
    return footprint + footprint // 10


def shared_disk(disk: int, copy: int, lent: int) -> int:
    """How much of a job's `disk` the copy that it is restored from may take, until its next save.

    None, unless the host could never hold both. The directory starts out as large as the copy.
    """
    return min(copy, max(disk - copy, 0)) if disk + copy > lent else 0


def disk_with_copy(disk: int, copy: int, lent: int) -> int:
    """The least that a restore takes of a host that lends so much."""
    return disk + copy - shared_disk(disk, copy, lent)


def disk_to_start(record: JobRecord, spec: JobSpec, copy: int, lent: int) -> int:
    """What must be free for an instance and its copy. Hosts refuse by this, and controllers place by it.

    A job that needs the whole offer is not refused for its mounts and inputs, or it could run nowhere.
    """
    least = disk_with_copy(record.needs.disk, copy, lent)
    unpacking = first.size if (first := spec.first_files) and not record.saved else 0
    unpacking += spec.excerpted.size if spec.excerpted and not record.saved else 0
    return max(least, min(least + fixed_disk(spec) + _overflow_disk(spec, least, lent) + unpacking, lent))


def fixed_disk(spec: JobSpec) -> int:
    """What it takes besides `disk`, whatever its host: what is mounted, and a VM's memory."""
    return spec.extra_disk - spec.memory * spec.snapshots


def _overflow_disk(spec: JobSpec, least: int, lent: int) -> int:
    """For a snapshot that finds no memory. Copies that are there may take up to half of what is left."""
    return min(spec.memory, max(lent - least - fixed_disk(spec), 0) // 2) if spec.snapshots else 0


def disk_lent_to_mounts(disk: int, spec: JobSpec, lent: int) -> int:
    """How much of a job's `disk` its software takes, on a host that could never hold both."""
    return min(max(disk + 2 * sum(bundle.size for bundle in spec.mounted) - lent, 0), disk)


def bound_platform(record: JobRecord, spec: JobSpec) -> Platform | None:
    """That of the checkpoint from which the job's next instance starts."""
    origin = record.saved or spec.resume
    return origin.platform if origin else None


def describe_platform(platform: Platform) -> str:
    return f"{platform.os or 'any OS release'} on CPU class {platform.cpu.name}"


class Requirements(Protocol):
    """What a job asks of a host, besides room."""

    @property
    def architecture(self) -> str: ...
    @property
    def runtime(self) -> str: ...
    @property
    def flavour(self) -> Flavour | None: ...
    @property
    def labels(self) -> tuple[str, ...]: ...
    @property
    def features(self) -> tuple[str, ...]: ...


class Demand(Struct, frozen=True, cache_hash=True):
    """All that decides which offers could run a job. An array's jobs mostly have the same."""

    needs: Resources
    architecture: str
    runtime: str
    flavour: Flavour | None
    labels: tuple[str, ...]
    features: tuple[str, ...]
    disk_with_data: int
    platform: Platform | None
    limits: tuple[ProcessLimits, ...]


def demand_of(record: JobRecord, spec: JobSpec, platform: Platform | None) -> Demand:
    asked = spec.architecture, spec.runtime, spec.flavour, spec.labels, spec.features
    return Demand(record.needs, *asked, _disk_with_data(spec), platform, _limits_of(record))


def _disk_with_data(spec: JobSpec) -> int:
    return spec.disk + spec.data_disk if spec.data or spec.job_data else 0


def _limits_of(record: JobRecord) -> tuple[ProcessLimits, ...]:
    """That its saved snapshot and its draft need."""
    return tuple([each.limits for each in (record.saved, record.draft_proposal) if each and each.limits])


class Offer(Struct, frozen=True, cache_hash=True):
    """What a host lends when nothing is on it."""

    slots: int
    total: Resources
    architecture: str
    labels: tuple[str, ...] = ()
    runtimes: tuple[str, ...] = ("process",)
    flavours: tuple[Flavour, ...] = ()  # of virtual machine
    network_rate: int | None = None  # its owner's limit, each way, on all that it moves for jobs
    daily_writes: int | None = None  # its owner's limit on the bytes written to its disk in any 24 hours
    # The newer fields of a spec that it can read.
    features: tuple[str, ...] = ()
    machine_cores: int = 0  # lent or not, or 0 if that is not known
    platform: Platform | None = None  # None until it has proved its snapshots
    unsafe: str = ""  # why harm to a job could go unseen there, and the remedy
    version: str = ""  # of its agent; empty in a row that 0.4.0 stored
    can_inspect: bool = False  # it and its controller both know `Inspect`
    can_wake: bool = False  # likewise `WakeHosts`
    is_diskless: bool = False  # its folder is in memory, so its copies never count as saved
    # For displaced jobs: see sharing.py. With 1 they share only memory, and with 0 nothing.
    jobs_a_core: int = 0
    limits: ProcessLimits | None = None  # its hard ones, if it says

    @property
    def snapshot_platform(self) -> Platform | None:
        return self.platform if SNAPSHOTS in self.features else None

    def lacks(self, saved: Platform | None) -> str:
        """What the host would need to resume a checkpoint that is bound to that. Empty if it can."""
        if saved is None:
            return ""
        own = self.snapshot_platform
        return own.lacks(saved) if own else "a working snapshot engine"

    def lacks_limits(self, record: JobRecord) -> str:
        """For the job's saved snapshot, or its draft."""
        return self._lacks_any(_limits_of(record))

    def _lacks_any(self, needed: tuple[ProcessLimits, ...]) -> str:
        return next(filter(None, map(self.limits.lacks, needed)), "") if self.limits else ""

    def could_run(self, record: JobRecord, spec: JobSpec, platform: Platform | None) -> bool:
        return meets(self, demand_of(record, spec, platform))

    def can_run(self, job: Requirements) -> bool:
        return (
            job.architecture == self.architecture
            and job.runtime in self.runtimes
            and (job.flavour is None or job.flavour in self.flavours)
            and all(label in self.labels for label in job.labels)
            and all(feature in self.features for feature in job.features)
        )

    def suits(self, spec: JobSpec) -> bool:
        """Whether the job could run here, the sizes that it asks for aside."""
        return self.can_run(spec) and _disk_with_data(spec) <= self.total.disk


@lru_cache(1 << 15)
def meets(offer: Offer, demand: Demand) -> bool:
    """Once whatever is there has ended. Controllers place by this, and drains wait by it."""
    fits = demand.needs.within(offer.total) and demand.disk_with_data <= offer.total.disk
    return (
        fits
        and offer.can_run(demand)
        and not (offer.lacks(demand.platform) or offer._lacks_any(demand.limits))
    )


class Room(Struct, frozen=True):
    """What is left of an offer. Instances and copies share the disk. Shared memory or cores are below 0."""

    slots: int
    free: Resources

    def fits(self, needs: Resources) -> bool:
        return self.slots > 0 and needs.within(self.free)


class HostState(StrEnum):
    READY = "ready"
    RECLAIMED = "reclaimed"  # in touch and serving its copies, but taking nothing new
    BENCHED = "benched"  # as reclaimed, because it fails to start jobs
    SILENT = "silent"
    AWAY = "away"
    REVOKED = "revoked"

    @property
    def is_lent(self) -> bool:
        return self in (HostState.READY, HostState.BENCHED)

    @property
    def in_touch(self) -> bool:
        return self in (HostState.READY, HostState.RECLAIMED, HostState.BENCHED)


class HostInfo(Struct, frozen=True):
    """One line of the pool's directory. A host's controller writes it, and the broker passes it on."""

    name: HostName
    campus: CampusName
    lab: LabName
    state: HostState = HostState.AWAY
    reason: str = ""
    run: RunId = ""
    address: Address | None = None  # as its controller sees it; None if that cannot dial it
    offer: Offer | None = None  # None until it has first connected
    room: Room | None = None
    damaged: int = 0  # how often its agent has found something damaged on its disk since it started
    damage: str = ""  # the latest
    written: int = 0  # bytes, to its disk in the last 24 hours; to within a twentieth, or 1 GiB
    errors: int = 0  # unexpected ones that its agent has met in its work for jobs since it started
    ready_for: tuple[JobId, ...] = ()  # other campuses' jobs, for which enough is now kept beside `room`
    cleared_for: JobId | None = None  # a waiting job that needs the disk that other jobs' copies take
    is_promised: bool = False  # `room` is kept for a new job, and so is open only to restores
    own_address: Address | None = None  # see `Hello`
    enrolment: int = 0  # see `Member`. The broker fills it in.
    reason_code: str = ""  # see `HostReason`
    back_in: float = 0.0  # as in `Vitals`, if it will come back with its disk
    core_share: float = 1.0  # see `Vitals`
    cards: Cards = ()


class Peer(Struct, frozen=True):
    name: HostName
    address: Address | None
    own_address: Address | None = None
