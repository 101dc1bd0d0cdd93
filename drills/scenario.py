"""A scenario file: a fleet, its jobs, and what goes wrong. drills/README.md describes every key.

Times count from the start of the run, which is midnight. A range is a list of one value, or of the two ends
of a uniform draw.
"""

import tomllib
from collections.abc import Sequence
from enum import StrEnum
from itertools import chain, product
from math import ceil
from pathlib import Path
from typing import Annotated, Literal, TypeAlias

from msgspec import Meta, Struct, field, structs

from drills.computing.programs import PROGRAMS, Program
from tidepool.config.fields import Count, Duration, Name, Rate, Size
from tidepool.config.fleet_file import CampusEntry, Fleet, LabEntry, TimeOfDay
from tidepool.config.reader import BadValue, read_toml
from tidepool.model.errors import Code, TidepoolError

DAY = 86400.0
MB = 1 << 20
SLOW_SHARE = 0.01
LONGEST_REBOOT_SECONDS = 900.0  # a longer outage is a machine that was switched off

_RELAY_LIFE_SECONDS = 8.0
_RANGE = Meta(min_length=1, max_length=2)
Share: TypeAlias = Annotated[float, Meta(ge=0, le=1)]
Natural: TypeAlias = Annotated[int, Meta(ge=0)]


class Action(StrEnum):
    KILL = "kill"  # its processes die, and their connections are reset
    POWER_OFF = "power_off"  # they die in silence
    PAUSE = "pause"
    CUT_OFF = "cut_off"  # the nodes reach each other, and nothing else
    RECLAIM = "reclaim"
    SHUT_DOWN = "shut_down"  # a host's agent is stopped in order, and the machine goes off
    WIPE = "wipe"  # a kill that also erases the node's data
    START = "start"  # ends every fault that the nodes are under
    SLOW = "slow"  # a host's own link keeps SLOW_SHARE of its rate
    KILL_RELAY = "kill_relay"  # only a controller's child, which that starts again
    # Only a broker's child. A broker that exits because of it is started again when the fault ends.
    KILL_VAULT = "kill_vault"
    PAUSE_VAULT = "pause_vault"
    # Done to a node's folder. A node that exits because of it is started again when the fault ends.
    FILL_DISK = "fill_disk"
    FLIP_BITS = "flip_bits"  # in any of its files; at the end it is restarted, with its settings put back
    BREAK = "break"  # a host can make no job's directory
    COPY_DISK = (
        "copy_disk"  # takes the image for the next two, which is otherwise of the node's first moments
    )
    OLD_DISK = "old_disk"  # a kill that puts that image back
    CLONE = "clone"  # the image runs beside the node


ON_NETWORK = frozenset({Action.SLOW, Action.KILL_RELAY})
ON_VAULTS = frozenset({Action.KILL_VAULT, Action.PAUSE_VAULT})
ON_FOLDERS = frozenset(
    {Action.FILL_DISK, Action.FLIP_BITS, Action.BREAK, Action.COPY_DISK, Action.OLD_DISK, Action.CLONE}
)


class Group(StrEnum):
    """What a fault can aim at, besides a node, a lab or a campus by name."""

    HOSTS = "hosts"
    ANY_LAB = "any-lab"
    BIGGEST_LAB = "biggest-lab"
    CLOSING_LABS = "closing-labs"  # all that have `closes`
    ANY_CAMPUS = "any-campus"  # its hosts alone
    BROKERS = "brokers"
    CONTROLLERS = "controllers"
    SERVERS = "servers"
    # Only the running pool knows who these are.
    LEADER = "leader"
    FOLLOWER = "follower"
    RUNNER = "runner"
    HOLDERS = "holders"
    # On one machine, the fault waits for the next host to be one of these.
    ON_TRIAL = "on-trial"
    RESTORING = "restoring"
    PARKING = "parking"


AMBUSHES = (Group.ON_TRIAL, Group.RESTORING, Group.PARKING)


class Fault(Struct, frozen=True):
    at: Duration
    action: Action
    target: str
    lasts: Duration | None = None  # for good, if left out
    every: Duration | None = None
    jitter: Duration = 0.0  # each time comes up to this much later
    count: Count | None = None  # hits only so many of the target's nodes, drawn at random
    job: Natural = 0  # whose runner or holders, counting jobs in the order of their submission
    name: Name | None = None  # under which a simulation reports it, in place of its target

    def __post_init__(self) -> None:
        if self.every == 0:
            raise BadValue(("every",), "`every` must be longer than 0s.")


class ClassChanges(Struct, frozen=True):
    """Every day, from `first` to `last`, a share of the labs lose a share of their hosts."""

    first: Duration
    last: Duration
    every: Duration
    labs: Share
    hosts: Share
    spread: Duration = 0.0  # each host leaves up to this much later

    def __post_init__(self) -> None:
        if self.every == 0:
            raise BadValue(("every",), "`every` must be longer than 0s.")


class Timetable(Struct, frozen=True):
    """Each lab has the same bookings every week. The run begins on a Monday."""

    days: Annotated[int, Meta(ge=1, le=7)]
    first_hour: Annotated[int, Meta(ge=0, le=23)]
    end_hour: Annotated[int, Meta(ge=1, le=24)]
    booked: Annotated[float, Meta(ge=0, le=0.5)]  # of those hours
    longest_hours: Count  # of a booking
    hosts: Share  # of a lab, that a class takes

    def __post_init__(self) -> None:
        if self.end_hour <= self.first_hour:
            raise BadValue(("end_hour",), "`end_hour` must be later than `first_hour`.")

    @property
    def booked_hours(self) -> float:
        """Of a lab, in a week."""
        return self.booked * self.days * (self.end_hour - self.first_hour)


class Reclaims(Struct, frozen=True):
    """The shares of departures in which a person takes the machine, and it stays on."""

    classes: Share = 0.0
    others: Share = 0.0


class Churn(Struct, frozen=True):
    """`stay`, `away` and `pause_every` are one host's means, of exponential draws."""

    stay: Duration | None = None
    away: Duration = 3600.0
    action: Action = Action.POWER_OFF
    pause_every: Duration | None = None
    pause: Duration = 40.0
    classes: ClassChanges | None = None
    timetable: Timetable | None = None


class JobClass(Struct, frozen=True):
    """The standard job, unless `command` names another program."""

    name: Name
    length: Annotated[tuple[Duration, ...], _RANGE]  # undisturbed
    share: Annotated[float, Meta(gt=0)] = 1.0  # of the mix
    count: Count | None = None  # if given, the class is no part of the mix: so many are submitted at `at`
    at: Duration = 0.0
    array: Annotated[tuple[Count, ...], _RANGE] = (1,)
    memory: Size = 2048 * MB
    disk: Size = 6144 * MB
    cores: Count = 1
    labels: tuple[Name, ...] = ()
    checkpoint_every: Duration | None = None
    # The standard job. In t seconds it changes working_set * (1 - exp(-t / change_time)) bytes.
    state: Annotated[tuple[Size, ...], _RANGE] = (32 * MB,)
    working_set: Size = 2 * MB
    change_time: Duration = 60.0
    # In a simulation, the share of their size to which an array's pages pack. 1 is noise.
    packs_to: Annotated[tuple[Annotated[float, Meta(gt=0, le=1)], ...], _RANGE] = (1.0,)
    input_size: Size = 0  # shared by an array
    result_size: Size = 4096
    step: Duration = 0.25  # between looks at TIDEPOOL_DUE
    computes: str | None = None  # a program of drills.computing, which it runs in place of its steps
    saves: Literal["exit", "restart-files", "background", "vm"] | None = None  # its state is in memory
    checkpoint: Literal["exit", "snapshot"] = "exit"  # under snapshots the job has no checkpoint code
    # What the program itself spends, which only a simulation can impose.
    save_time: Duration = 0.0  # to write its state, when a checkpoint is due
    start_time: Duration = 0.0  # to resume
    exits: bool = False  # with 85 at each checkpoint, and so resumes after each
    # Another program. Paths count from the scenario file's folder.
    command: tuple[str, ...] = ()
    inputs: tuple[str, ...] = ()
    check: tuple[str, ...] = ()  # run among the inputs and results, reading stdout; exits 0 if they are right

    def __post_init__(self) -> None:
        if bool(self.command) != bool(self.check):
            raise BadValue((), "`command` and `check` go together, so that every answer is checked.")
        if not self.command and self.working_set > min(self.state):
            raise BadValue((), "`working_set` is a part of `state`, so it cannot be larger.")
        if self.computes is not None and not isinstance(PROGRAMS.get(self.computes), Program):
            raise BadValue(
                ("computes",), "`computes` names a style of drills/computing/job.c, as mapped does."
            )
        if self.computes and self.checkpoint == "snapshot":
            raise BadValue(("computes",), "A job that `computes` saves itself, and so needs `exit`.")
        if 0 in (self.step, self.change_time):
            raise BadValue((), "`step` and `change_time` must be longer than 0s.")


class CoresShare(Struct, frozen=True):
    share: Share
    count: Count


class StateShare(Struct, frozen=True):
    share: Share
    size: Size


class Change(Struct, frozen=True):
    name: Name
    share: Share
    working_share: Share  # of the state
    change_time: Duration


class Variety(Struct, frozen=True):
    """Splits each class of jobs into one for every combination."""

    cores: tuple[CoresShare, ...]
    states: tuple[StateShare, ...]
    changes: tuple[Change, ...]
    memory_factor: float  # what a job asks for, over its state

    def split(self, kind: JobClass) -> list[JobClass]:
        return [
            structs.replace(
                kind,
                name=f"{change.name}-{state.size // MB}-{cores.count}",
                share=kind.share * cores.share * state.share * change.share,
                cores=cores.count,
                memory=int(self.memory_factor * state.size),
                state=(state.size,),
                working_set=int(change.working_share * state.size),
                change_time=change.change_time,
            )
            for cores, state, change in product(self.cores, self.states, self.changes)
        ]


class Load(Struct, frozen=True):
    """How much of the mix is submitted."""

    running: Natural = 0  # jobs to keep unfinished
    backlog: Count | None = None  # instead, so many more than the pool has slots
    total: Count | None = None  # stop after so many
    ramp: Duration = 0.0  # over which `running` is first reached
    filling: Duration = 1800.0  # over which a simulation that begins late submits its first jobs
    users: Count = 1
    skew: Annotated[float, Meta(ge=0)] = 0.0  # the nth user submits in proportion to 1 / n ** skew


class Machine(Struct, frozen=True):
    """It lends every core."""

    cores: Count
    memory: Size


class Hosts(Struct, frozen=True):
    """What every host lends, in place of what its lab says."""

    slots: Count | None = None
    memory: Size | None = None
    disk: Size | None = None
    cores: Count = 4  # that the machine has, in a simulation
    machines: tuple[Machine, ...] = ()  # each lab has one kind, and the kinds have equal shares of the hosts
    cpu_classes: tuple[Share, ...] = (1.0,)  # shares of the hosts, by whole labs, in a simulation


class Firewalls(Struct, frozen=True):
    nat: bool = False  # in front of each campus, with its servers' ports forwarded and no loopback
    closed: Share = 0.0  # of the labs, whose hosts accept no connection


class Node(Struct, frozen=True):
    name: str
    role: Literal["broker", "site", "host"]
    campus: str
    lab: str | None = None


class Scenario(Struct, frozen=True):
    description: str = ""
    extends: str | None = None  # a file whose top-level keys this one replaces, and whose faults it adds to
    duration: Duration = 60.0  # of submissions and new faults
    drain: Duration = 120.0  # how much longer the jobs then have to finish
    brokers: Literal[1, 3] = 1
    caps: bool = True  # whether the fleet's link rates are enforced
    lab_link: Rate | None = None  # replaces every lab's link
    daily_writes: Size | None = None  # replaces every campus's
    restarts: TimeOfDay | None = None  # likewise, in a simulation
    checkpoint: Literal["exit", "snapshot"] | None = None  # replaces every class's
    disk_rate: Rate = 200 * MB  # only a simulation can impose it
    server_share: Share = 1.0  # of a baseline's server, in a pool that is scaled down
    hosts: Hosts = Hosts()
    firewalls: Firewalls = Firewalls()
    shared_power: tuple[tuple[Name, ...], ...] = ()  # groups of labs, as `power` names them in a fleet file
    erased: tuple[Name, ...] = ()  # labs whose hosts' disks are empty after each boot
    campuses: tuple[CampusEntry, ...] = field(default=(), name="campus")
    sentinels: Name | None = None  # the only class of jobs that saves often enough to time a stall by
    load: Load = Load()
    jobs: tuple[JobClass, ...] = field(default=(), name="job")
    variety: Variety | None = None
    churn: Churn = Churn()
    reclaims: Reclaims = Reclaims()
    faults: tuple[Fault, ...] = field(default=(), name="fault")

    @property
    def fleet(self) -> Fleet:
        def marked(campus: CampusEntry) -> CampusEntry:
            labs = (structs.replace(lab, erased=lab.erased or lab.name in self.erased) for lab in campus.labs)
            return structs.replace(campus, labs=tuple(labs))

        return Fleet(tuple(map(marked, self.campuses)))

    @property
    def labs(self) -> list[LabEntry]:
        return [lab for campus in self.campuses for lab in campus.labs]

    @property
    def closed_labs(self) -> set[str]:
        """Evenly spaced, from the first."""
        share = self.firewalls.closed
        return {lab.name for n, lab in enumerate(self.labs) if ceil((n + 1) * share) > ceil(n * share)}

    def deal_labs(self, shares: Sequence[float]) -> dict[str, int]:
        """Gives each lab the index of a share, so that the hosts come near those shares."""
        dealt, hosts = {}, [0] * len(shares)
        for lab in sorted(self.labs, key=lambda lab: -lab.hosts):
            _, index = min(((hosts[n] + lab.hosts / 2) / share, n) for n, share in enumerate(shares) if share)
            dealt[lab.name] = index
            hosts[index] += lab.hosts
        return dealt

    def machine_cores(self, lab: LabEntry) -> int:
        return lab.slots if self.hosts.machines else self.hosts.cores

    @property
    def unfinished_jobs(self) -> int:
        """How many of the mix to keep in the pool."""
        if self.load.backlog is None:
            return self.load.running
        return sum(lab.hosts * lab.slots for lab in self.labs) + self.load.backlog

    def nodes(self) -> list[Node]:
        """Named as in a local pool."""
        nodes = [
            Node(f"broker{index + 1}", "broker", self.campuses[index % len(self.campuses)].name)
            for index in range(self.brokers)
        ]
        for campus in self.campuses:
            nodes.append(Node(f"{campus.name}-site", "site", campus.name))
            for lab in campus.labs:
                names = (f"{lab.name}-host{number + 1}" for number in range(lab.hosts))
                nodes += [Node(name, "host", campus.name, lab.name) for name in names]
        return nodes


def read_scenario(path: Path) -> Scenario:
    scenario = _read_with_bases(path.resolve(), ())
    hosts = scenario.hosts
    every_lab = {"link": scenario.lab_link, "slots": hosts.slots, "memory": hosts.memory, "disk": hosts.disk}
    given = {key: value for key, value in every_lab.items() if value}
    by_lab: dict[str, dict[str, object]] = {lab.name: dict(given) for lab in scenario.labs}
    for group in scenario.shared_power:
        for name in group:
            by_lab.get(name, {})["power"] = group[0]
    for name, index in scenario.deal_labs([1] * len(hosts.machines)).items() if hosts.machines else ():
        by_lab[name] |= {"slots": hosts.machines[index].cores, "memory": hosts.machines[index].memory}
    campuses = (
        structs.replace(
            each,
            daily_writes=scenario.daily_writes or each.daily_writes,
            restarts=each.restarts if scenario.restarts is None else scenario.restarts,
            labs=tuple(structs.replace(lab, **by_lab[lab.name]) for lab in each.labs),
        )
        for each in scenario.campuses
    )
    scenario = structs.replace(scenario, campuses=tuple(campuses))
    if variety := scenario.variety:
        jobs = tuple(each for kind in scenario.jobs for each in variety.split(kind))
        scenario = structs.replace(scenario, jobs=jobs, variety=None)
    if problem := _problem_with(scenario):
        raise TidepoolError(Code.INVALID, f"{path}: {problem}")
    return scenario


def behind_nat(scenario: Scenario, closed: float) -> Scenario:
    """With that share of the labs closed, and a relay killed again and again."""
    seconds = _RELAY_LIFE_SECONDS
    kills = Fault(seconds, Action.KILL_RELAY, Group.CONTROLLERS, every=seconds, jitter=seconds / 2, count=1)
    return structs.replace(scenario, firewalls=Firewalls(True, closed), faults=(*scenario.faults, kills))


def under_snapshots(scenario: Scenario) -> Scenario:
    """Its twin. A job that is there to test its own way of saving keeps that way."""
    jobs = (
        job if job.saves or job.computes or job.exits else structs.replace(job, checkpoint="snapshot")
        for job in scenario.jobs
    )
    return structs.replace(scenario, jobs=tuple(jobs))


def _read_with_bases(path: Path, extended_by: tuple[Path, ...]) -> Scenario:
    if path in extended_by:
        raise TidepoolError(Code.INVALID, f"{path} extends itself. Remove one `extends`.")
    own = read_toml(path, Scenario)
    jobs = (
        structs.replace(job, inputs=tuple(str(path.parent / each) for each in job.inputs)) for job in own.jobs
    )
    own = structs.replace(own, jobs=tuple(jobs))
    if own.extends is None:
        return _with_its_checkpoint(own)
    base = _read_with_bases((path.parent / own.extends).resolve(), (*extended_by, path))
    keys = tomllib.loads(path.read_text("utf-8-sig"))
    given = {each.name: getattr(own, each.name) for each in structs.fields(own) if each.encode_name in keys}
    return _with_its_checkpoint(structs.replace(base, **given | {"faults": base.faults + own.faults}))


def _with_its_checkpoint(scenario: Scenario) -> Scenario:
    jobs = (structs.replace(job, checkpoint=scenario.checkpoint or job.checkpoint) for job in scenario.jobs)
    return structs.replace(scenario, jobs=tuple(jobs))


def _problem_with(scenario: Scenario) -> str | None:
    if not scenario.labs:
        return "there is no fleet. Add [[campus]] and [[campus.lab]] tables."
    if not scenario.jobs:
        return "there are no jobs. Add a [[job]] table."
    if any(job.count is None for job in scenario.jobs) != bool(scenario.unfinished_jobs):
        return "a [[job]] without `count` needs `running` or `backlog` under [load], and the other way round."
    if scenario.sentinels not in (None, *(job.name for job in scenario.jobs)):
        return f"`sentinels` is {scenario.sentinels}, and no [[job]] has that name."
    names = [campus.name for campus in scenario.campuses] + [lab.name for lab in scenario.labs]
    names += [node.name for node in scenario.nodes()] + list(Group)
    known = set(names)
    if len(known) < len(names):
        return f"the name {next(name for name in names if names.count(name) > 1)} is taken. Choose another."
    for key, labs in (("shared_power", chain(*scenario.shared_power)), ("erased", scenario.erased)):
        if unknown := set(labs) - {lab.name for lab in scenario.labs}:
            return f"`{key}` names {min(unknown)}, and no lab has that name."
    servers = [node.name for node in scenario.nodes() if not node.lab]
    controllers = [node.name for node in scenario.nodes() if node.role == "site"]
    for fault in scenario.faults:
        if fault.target not in known:
            return f"no target is called {fault.target}. Name a node, a lab, a campus or: {', '.join(Group)}."
        if fault.action is Action.CLONE and fault.target not in (Group.BROKERS, Group.CONTROLLERS, *servers):
            return f"{fault.target} cannot be cloned. Name a server, brokers or controllers."
        if fault.action in ON_VAULTS and fault.target not in (Group.LEADER, Group.FOLLOWER, Group.BROKERS):
            return f"{fault.target} has no vault. Aim {fault.action} at the leader, a follower or brokers."
        if fault.action is Action.KILL_RELAY and fault.target not in (Group.CONTROLLERS, *controllers):
            return f"{fault.target} has no relay. Name a controller, or controllers."
        if fault.action is Action.SLOW and not scenario.caps:
            return "a link that is not capped cannot be slowed. Set `caps = true`."
    return None
