"""The whole pool at a glance, small enough to ask for every few seconds."""

from enum import StrEnum

from msgspec import Struct

from tidepool.model.fleet import HostState
from tidepool.model.ids import CampusName, GroupName, JobId, LabName, UserName
from tidepool.model.views import PoolView, UserView

BUSY_MARK = "J"
MARKS = {
    HostState.READY: "F",
    HostState.RECLAIMED: "O",
    HostState.BENCHED: "B",
    HostState.SILENT: "S",
    HostState.AWAY: "A",
    HostState.REVOKED: "R",
}


class LabView(Struct, frozen=True):
    """`hosts` has a letter a host, in the order of their names.

    A ready host is J with a job and F without. The rest are O (reclaimed by its owner), B (benched),
    S (silent), A (away) and R (revoked).
    """

    name: LabName
    campus: CampusName
    hosts: str
    drained: tuple[int, ...] = ()  # the positions in `hosts` of those that take nothing new


class Protection(StrEnum):
    """How many labs have a copy of a started job's checkpoint on a host that is in touch."""

    NO_LAB = "no_lab"
    ONE_LAB = "one_lab"
    UNSAVED = "unsaved"
    TWO_LABS = "two_labs"


class Risk(Struct, frozen=True, gc=False):
    job: JobId
    user: UserName
    name: str
    protection: Protection
    at_risk_seconds: float  # the work that losing the runner now would lose


class Exposure(Struct, frozen=True):
    """Of every user's jobs."""

    jobs: dict[Protection, int]
    at_risk_seconds: float  # in all
    most_at_risk_seconds: float  # of one job


class ArrayRisk(Struct, frozen=True):
    """Of an array's started jobs."""

    unsaved: int = 0  # those that have no checkpoint
    at_risk_seconds: float = 0.0  # in all


class Share(Struct, frozen=True):
    user: UserName
    shares: int
    slots: int
    queued: int
    group: GroupName = ""
    fair_part: float = 0.0  # of the slots, among those who are active now


class Overview(Struct, frozen=True):
    """`risks` and `shares` are your own, or for an administrator everyone's."""

    at: float
    you: UserView
    pool: PoolView
    labs: tuple[LabView, ...]
    exposure: Exposure
    risks: tuple[Risk, ...]  # the worst few of those that lack copies or have much unsaved work
    shares: tuple[Share, ...]  # of the few active users with the most slots
    active_users: int  # with a slot or a queued job
    active_shares: int  # of all those
    active_slots: int
    more_risks: int = 0  # than `risks` lists
    arrays: dict[JobId, ArrayRisk] = {}  # your own
    absent_servers: tuple[str, ...] = ()  # the brokers and controllers that the leader does not hear
