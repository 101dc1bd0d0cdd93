"""A fleet file: the campuses, their labs and the links between them."""

import re
from pathlib import Path
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct, field

from tidepool.config.fields import Count, Name, Rate, Size, parsed_by
from tidepool.config.reader import BadValue, Place, read_toml
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.flavours import Vms
from tidepool.model.fleet import MAX_WAKE_COMMAND, MAX_WATTS, CampusPlan, LabPlan
from tidepool.model.limits import MAX_NAME_CHARACTERS, checked_timezone

_CAMPUS = CampusPlan("")
_LAB = LabPlan("")


def _time_of_day(text: str) -> int:
    match = re.fullmatch(r"([01]?[0-9]|2[0-3]):([0-5][0-9])(?::([0-5][0-9]))?|24:00", text.strip())
    if not match:
        raise TidepoolError(Code.INVALID, f'{text[:40]!r} is not a 24-hour time such as "18:00".')
    hours, minutes, seconds = (int(part or 0) for part in match.groups())
    return hours * 3600 + minutes * 60 + seconds


TimeOfDay: TypeAlias = Annotated[int, parsed_by(_time_of_day)]


class LabEntry(Struct, frozen=True):
    name: Name
    link: Rate = _LAB.link
    closes: TimeOfDay | None = None
    power: Annotated[str, Meta(min_length=1, max_length=MAX_NAME_CHARACTERS)] | None = None
    unsafe_hosts: bool = False
    erased: bool = False
    wake_command: Annotated[str, Meta(max_length=MAX_WAKE_COMMAND)] = ""
    watts: Annotated[float, Meta(ge=0, le=MAX_WATTS)] = 0.0
    # The rest describe the hosts of a local pool. Real hosts say these things for themselves.
    hosts: Annotated[int, Meta(ge=0, le=10_000)] = 2
    labels: tuple[Name, ...] = ()
    architecture: Name | None = None
    slots: Count = 1
    cores: Count | None = None
    memory: Size | None = None
    disk: Size | None = None
    vms: Vms = Vms.EMULATED

    @property
    def plan(self) -> LabPlan:
        habits = (
            self.closes,
            self.power,
            self.unsafe_hosts,
            self.erased,
            self.wake_command.strip(),
            self.watts,
        )
        return LabPlan(self.name, self.link, *habits)


class CampusEntry(Struct, frozen=True):
    name: Name
    uplink: Rate = _CAMPUS.uplink
    host_link: Rate = _CAMPUS.host_link
    share: Annotated[float, Meta(gt=0, le=1)] = _CAMPUS.share
    timezone: Annotated[str, parsed_by(checked_timezone)] = _CAMPUS.timezone
    labs: tuple[LabEntry, ...] = field(default=(), name="lab")
    relay_link: Rate | None = None
    daily_writes: Size = _CAMPUS.daily_writes
    restarts: TimeOfDay | None = None
    unsafe_hosts: bool = False

    @property
    def plan(self) -> CampusPlan:
        return CampusPlan(
            self.name,
            self.uplink,
            self.host_link,
            self.share,
            self.timezone,
            tuple(lab.plan for lab in self.labs),
            unsafe_hosts=self.unsafe_hosts,
            relay_link=self.relay_link,
            daily_writes=self.daily_writes,
            restarts_at=self.restarts,
        )


class Fleet(Struct, frozen=True):
    campuses: Annotated[tuple[CampusEntry, ...], Meta(min_length=1)] = field(name="campus")

    def __post_init__(self) -> None:
        seen: set[str] = set()
        for index, campus in enumerate(self.campuses):
            places: list[tuple[str, Place]] = [(campus.name, ())]
            places += [(lab.name, ("lab", number)) for number, lab in enumerate(campus.labs)]
            for name, place in places:
                if name in seen:
                    raise BadValue(
                        ("campus", index, *place, "name"),
                        f"the name {name!r} is used twice. Every campus and lab needs its own.",
                    )
                seen.add(name)

    @property
    def plans(self) -> tuple[CampusPlan, ...]:
        return tuple(campus.plan for campus in self.campuses)


def read_fleet(path: Path) -> Fleet:
    return read_toml(path, Fleet)
