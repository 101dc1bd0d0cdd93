"""The virtual machines that a host can run, and the command that starts one."""

import asyncio
import platform
import re
import shutil
import subprocess
from pathlib import Path

from tidepool.drivers.sandbox import bubblewrap
from tidepool.drivers.vm import self_test_guest
from tidepool.image.layout import INITRD, KERNEL, ROOT
from tidepool.model.flavours import Flavour
from tidepool.model.job_paths import DATA, OWN_SOFTWARE

PROGRAM = "qemu-system-x86_64"
OLDEST_VERSION = (7, 2)
KVM_DEVICE = Path("/dev/kvm")
EMULATED_CPU = "Nehalem"  # the oldest that today's binary packages for Python accept
# With AVX2, and one for each maker, because a running guest cannot move between them.
KVM_CPUS = {"GenuineIntel": "Haswell-noTSX", "AuthenticAMD": "EPYC"}

_KERNEL_OPTIONS = (
    "console=ttyS0 quiet panic=-1 oops=panic "  # a panic ends QEMU
    "no_timer_check nosoftlockup "  # a paused or starved guest must not take its clock for broken
    "transparent_hugepage=madvise sysctl.vm.compaction_proactiveness=0"  # pages that move would be sent again
)
_DRIVE_OPTIONS = (
    "format=raw,if=virtio,discard=unmap,file.locking=off,"
    "cache=unsafe,"  # nothing is synced: only a checkpoint has to outlive the host
    "werror=stop,rerror=stop"  # by default the guest would be shown the host's faults, and fail of them
)
_PORTS = {"stdout": "/tmp/stdout", "stderr": "/tmp/stderr", "status": "status"}
_BARE = (
    *("-nodefaults", "-no-user-config", "-nic", "none", "-display", "none", "-no-reboot"),
    *("-sandbox", "on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny"),
)


async def machine_type() -> str | None:
    """The installed QEMU's newest, so that it names QEMU's version too. None if that is missing or old."""
    program = shutil.which(PROGRAM, path=bubblewrap.SYSTEM_PATH)
    if program is None or platform.machine() != "x86_64":
        return None
    answer = await asyncio.to_thread(
        subprocess.run, [program, "--version"], capture_output=True, text=True, check=False
    )
    found = re.search(r"version (\d+)\.(\d+)", answer.stdout)
    if found is None or (int(found[1]), int(found[2])) < OLDEST_VERSION:
        return None
    return f"pc-q35-{found[1]}.{found[2]}"


def kvm_cpu() -> str | None:
    maker = re.search(r"vendor_id\s*: (\w+)", Path("/proc/cpuinfo").read_text())
    return KVM_CPUS.get(maker[1]) if maker else None


def bare_command(flavour: Flavour) -> list[str]:
    """A machine with no devices. With `enforce`, it fails unless the host has all of that CPU."""
    accelerator, cpu = (
        ("kvm", f"{flavour.cpu},enforce") if flavour.uses_kvm else ("tcg,tb-size=64", flavour.cpu)
    )
    return [PROGRAM, "-machine", flavour.machine, "-accel", accelerator, "-cpu", cpu, *_BARE]


def self_test_command(flavour: Flavour, memory_mib: int, kernel: str) -> list[str]:
    """A job's machine without its drives, for `self_test_guest`."""
    output = ("-device", f"isa-debugcon,chardev=stdout,iobase={self_test_guest.OUTPUT_PORT}")
    return [*_machine(flavour, memory_mib, 1), "-kernel", kernel, *output]


def command(flavour: Flavour, memory_mib: int, cores: int, salvage: bool, data_drives: int) -> list[str]:
    """To be run in the job's directory. The guest finds its drives by their order."""
    image = OWN_SOFTWARE
    arguments = [
        *_machine(flavour, memory_mib, cores),
        *("-kernel", f"{image}/{KERNEL}", "-initrd", f"{image}/{INITRD}"),
        *("-append", _KERNEL_OPTIONS + (" tidepool.salvage" if salvage else "")),
    ]
    data = (f"{DATA}/{number},readonly=on" for number in range(data_drives))
    for drive in (f"{image}/{ROOT},readonly=on", "disk", "orders,readonly=on", "parcel", *data):
        arguments += ["-drive", f"file={drive},{_DRIVE_OPTIONS}"]
    for port in _PORTS:
        arguments += ["-device", f"virtserialport,chardev={port},name={port}"]
    return arguments


def _machine(flavour: Flavour, memory_mib: int, cores: int) -> list[str]:
    arguments = [
        *bare_command(flavour),
        "-S",
        *("-smp", str(cores), "-m", f"{memory_mib}M", "-machine", "memory-backend=memory"),
        *("-object", f"memory-backend-file,id=memory,size={memory_mib}M,mem-path=memory,share=on"),
        *("-chardev", "file,id=console,path=console,append=on", "-serial", "chardev:console"),
        *("-device", "virtio-serial-pci", "-device", "virtio-rng-pci"),
        *("-device", "virtio-balloon-pci,free-page-reporting=on"),  # freed memory becomes holes
    ]
    for port, path in _PORTS.items():
        arguments += ["-chardev", f"file,id={port},path={path},append=on"]
    return arguments
