"""The API's answers for those who look after a pool: what is drained, and what was used and lent."""

from msgspec import Struct

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import CampusName, GroupName, HostName, JobId, LabName, UserName

HEALTH_PATH = "/v1/broker"  # which each broker answers for itself
MONTH_PATTERN = r"^[0-9]{4}-(0[1-9]|1[0-2])$"


class PlatformView(Struct, frozen=True):
    """The unfinished jobs whose snapshots are bound to one platform."""

    needs: str  # an OS release and a CPU class, in words
    count: int
    jobs: tuple[JobId, ...]  # the first few
    labs: tuple[LabName, ...]  # that have a host which could resume them, and is not drained

    def __str__(self) -> str:
        more = f" and {self.count - len(self.jobs):,} more" * (self.count > len(self.jobs))
        return f"{'jobs' if self.count > 1 else 'job'} {', '.join(self.jobs)}{more} ({self.needs})"


class Platforms(Struct, frozen=True):
    platforms: tuple[PlatformView, ...]


class DrainView(Struct, frozen=True):
    name: LabName | HostName
    campus: CampusName
    drained: bool
    jobs: int  # that still run there, or may
    copies: int  # of saved checkpoints, on which the pool still counts
    stranded: tuple[PlatformView, ...] = ()  # that could resume there, and on no host that is not drained
    is_cut_off: bool = False  # its campus, which may have restored any of its jobs there

    @property
    def is_empty(self) -> bool:
        return not (self.jobs or self.copies or self.stranded)


def no_such_place(name: str) -> TidepoolError:
    return TidepoolError(
        Code.NOT_FOUND, f"There is no lab or host called {name[:80]!r}. `tidepool hosts` lists them."
    )


class Drains(Struct, frozen=True):
    drains: tuple[DrainView, ...]


class UserUsage(Struct, frozen=True):
    """Time for which a user's jobs ran on one campus, whether or not that work was saved."""

    user: UserName
    campus: CampusName
    slot_seconds: float = 0.0
    core_seconds: float = 0.0
    kwh: float = 0.0


class GroupUsage(Struct, frozen=True):
    """As `UserUsage`, for those who were in the group at the time. The empty name is for everyone else."""

    group: GroupName
    campus: CampusName
    slot_seconds: float = 0.0
    core_seconds: float = 0.0
    kwh: float = 0.0


class LabUsage(Struct, frozen=True):
    """A host is lent while it is ready and not drained, with or without a job."""

    lab: LabName
    campus: CampusName
    lent_host_seconds: float = 0.0
    lent_slot_seconds: float = 0.0
    used_slot_seconds: float = 0.0
    kwh: float = 0.0  # its `watts`, for each host while that has a job


class CampusUsage(Struct, frozen=True):
    """The sums of its labs."""

    campus: CampusName
    lent_slot_seconds: float
    used_slot_seconds: float
    kwh: float = 0.0


class Usage(Struct, frozen=True):
    """`users` and `groups` are you and yours alone, or for an administrator all."""

    months: tuple[str, ...]  # all that have any record, as 2027-01, in UTC
    users: tuple[UserUsage, ...]
    campuses: tuple[CampusUsage, ...]
    labs: tuple[LabUsage, ...]
    groups: tuple[GroupUsage, ...] = ()


class BrokerHealth(Struct, frozen=True):
    """One broker's own account of itself."""

    name: str
    leader: bool
    ready: bool  # the pool has a leader, and this broker counts towards its quorum
    state: str
    lagging_vaults: tuple[str, ...]  # the brokers not yet known to have all of this one's files
    warnings: tuple[str, ...] = ()  # damage that it has mended, and copies of folders that are running
    address: str = ""  # that it advertises
    is_verifying: bool = False  # it was asked to verify all its files, and has not finished
    risks: tuple[str, ...] = ()  # of the whole pool: an old backup, and data that rests on one disk
