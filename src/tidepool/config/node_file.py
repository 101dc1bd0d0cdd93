"""A node's node.toml: what its administrator may change. Who the node is comes from its credentials."""

import os
import platform
from typing import Annotated, Literal

from msgspec import Meta, Struct, field, json, structs

from tidepool.config.fields import Count, HostAndPort, Name, Rate, Size, parsed_by
from tidepool.config.reader import BadValue
from tidepool.config.timetable import checked_period
from tidepool.model.flavours import Vms
from tidepool.model.fleet import Offer
from tidepool.model.limits import DEFAULT_MAX_QUEUED, DEFAULT_QUOTA_BYTES
from tidepool.model.spec import Resources
from tidepool.model.units import exact_size
from tidepool.net.addresses import checked_listen_address

_SIZES = ("memory", "disk", "default_quota", "daily_writes")
LEAST_NETWORK_RATE = 125_000  # any slower, and transfers would time out
LEAST_DAILY_WRITES = 1 << 20
OnReclaim = Literal["save", "kill"]


class BrokerSettings(Struct, frozen=True):
    max_queued: Annotated[int, Meta(ge=0, le=1 << 62)] = DEFAULT_MAX_QUEUED
    default_quota: Size = DEFAULT_QUOTA_BYTES  # of the vault, for a user who was given no other


class HostSettings(Struct, frozen=True):
    """What the host lends, over all its slots. Instances and other hosts' copies share the disk."""

    slots: Count
    cores: Count
    memory: Size
    disk: Size
    labels: tuple[Name, ...] = ()
    architecture: Name = field(default_factory=platform.machine)
    vms: Vms = Vms.KVM
    always: bool = False  # lent whether or not it is idle
    hours: tuple[Annotated[str, parsed_by(checked_period)], ...] = ()
    busy_cores: Annotated[float, Meta(gt=0, le=1 << 31)] = 0.75  # of other work, above which it is not idle
    idle_command: str | None = None  # for the shell; the machine is idle only while it exits with 0
    on_reclaim: OnReclaim = "save"  # whether its jobs are saved once they have been stopped
    serve_in_use: bool = True
    stay_awake: bool = True  # while it is lent and has work
    run_wake_command: bool | None = None  # by default, unless the agent runs as a person
    network_rate: Rate | None = None  # each way
    daily_writes: Size | None = None
    # Offers each slot at the default size even if that is not free. Off, as a job that then outgrows the disk
    # is restarted, and a refused `fallocate` goes unseen. For hosts that share a disk: journal/host-disk.md.
    overcommit_disk: bool = False

    def __post_init__(self) -> None:
        if self.always and self.hours:
            raise BadValue(("hours",), "a host that is lent `always` has no `hours`. Give only one of them.")
        if self.always and self.idle_command:
            raise BadValue(("idle_command",), "a host that is lent `always` has no `idle_command`.")
        if self.network_rate is not None and self.network_rate < LEAST_NETWORK_RATE:
            raise BadValue(("network_rate",), "`network_rate` is at least 1Mbit. Leave it out for no limit.")
        if self.daily_writes is not None and self.daily_writes < LEAST_DAILY_WRITES:
            raise BadValue(("daily_writes",), "`daily_writes` is at least 1MB. Leave it out for no limit.")

    @property
    def offer(self) -> Offer:
        return Offer(
            self.slots,
            Resources(self.memory, self.disk, self.cores),
            self.architecture,
            self.labels,
            network_rate=self.network_rate,
            daily_writes=self.daily_writes,
            machine_cores=len(os.sched_getaffinity(0)),
        )


class NodeFile(Struct, frozen=True):
    listen: Annotated[str, parsed_by(checked_listen_address)]
    advertise: HostAndPort | None = None  # where others reach it, if not at `listen`
    brokers: tuple[HostAndPort, ...] = ()  # the first to try; empty for the broker that founded the pool
    broker: BrokerSettings | None = None
    host: HostSettings | None = None

    def as_toml(self) -> str:
        lines = ["# This node's settings. Restart it after a change."]
        for key, value in structs.asdict(self).items():
            if isinstance(value, Struct):
                given = (item for item in structs.asdict(value).items() if item[1] is not None)
                lines += ["", f"[{key}]", *(_line(*item) for item in given)]
            elif value:
                lines.append(_line(key, value))
        return "\n".join(lines) + "\n"


def _line(key: str, value: object) -> str:
    """TOML spells text, numbers and lists as JSON does."""
    shown = exact_size(value) if key in _SIZES and isinstance(value, int) else value
    if key == "network_rate" and isinstance(value, int):
        shown = f"{value * 8 / 1e6:.6f}".rstrip("0").rstrip(".") + "Mbit"
    return f"{key} = {json.format(json.encode(shown), indent=0).decode()}"
