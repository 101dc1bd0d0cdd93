"""What a host lends when its administrator does not say."""

import os
import shutil
from pathlib import Path

from tidepool.config.node_file import HostSettings, OnReclaim
from tidepool.model.flavours import Vms
from tidepool.model.limits import check_name
from tidepool.model.spec import GIB, Resources


def host_settings(
    folder: Path,
    *,
    slots: int | None = None,
    cores: int | None = None,
    memory: int | None = None,
    disk: int | None = None,
    labels: tuple[str, ...] = (),
    vms: Vms = Vms.KVM,
    always: bool = False,
    hours: tuple[str, ...] = (),
    idle_command: str | None = None,
    on_reclaim: OnReclaim = "save",
    serve_in_use: bool = True,
    stay_awake: bool = True,
    network_rate: int | None = None,
    daily_writes: int | None = None,
) -> HostSettings:
    """Every core, three quarters of the memory and half the free disk, in slots of the default job's size."""
    for label in labels:
        check_name("label", label)
    cores = cores or len(os.sched_getaffinity(0))
    if memory is None:
        memory = _whole_gigabytes(os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES") * 3 // 4)
    if disk is None:
        nearest = next(path for path in (folder.absolute(), *folder.absolute().parents) if path.exists())
        disk = _whole_gigabytes(shutil.disk_usage(nearest).free // 2)
    slots = slots or max(1, min(cores, memory // Resources().memory))
    return HostSettings(
        slots,
        cores,
        memory,
        disk,
        labels,
        vms=vms,
        always=always,
        hours=hours,
        idle_command=idle_command,
        on_reclaim=on_reclaim,
        serve_in_use=serve_in_use,
        stay_awake=stay_awake,
        network_rate=network_rate,
        daily_writes=daily_writes,
    )


def _whole_gigabytes(size: int) -> int:
    return size // GIB * GIB or size
