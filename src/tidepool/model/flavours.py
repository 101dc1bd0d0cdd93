"""Kinds of virtual machine. A guest can be resumed only by the kind that started it."""

from collections import Counter
from collections.abc import Callable
from enum import StrEnum

from msgspec import Struct

QEMU_MEMORY_BYTES = 512 << 20  # the most that QEMU may use besides the guest's


class Flavour(Struct, frozen=True, order=True, array_like=True):
    machine: str  # QEMU's machine type, which carries its version
    accelerator: str  # "kvm", or "tcg" for emulation
    cpu: str

    @property
    def uses_kvm(self) -> bool:
        return self.accelerator == "kvm"

    def __str__(self) -> str:
        return f"{self.machine}/{self.accelerator}/{self.cpu}"


class Vms(StrEnum):
    """How far a host goes in running virtual machines, if it has QEMU."""

    OFF = "off"
    EMULATED = "emulated"
    KVM = "kvm"  # where it works, and emulation as well


def choose_flavour(
    hosts: Counter[Flavour], spans_labs: Callable[[Flavour], bool] = lambda _: True
) -> Flavour:
    """KVM is far quicker, but a flavour that few hosts or one lab has leaves a lost job nowhere to go."""
    common = [flavour for flavour, count in hosts.items() if 2 * count >= max(hosts.values())]
    return max(
        common, key=lambda each: (each.uses_kvm and spans_labs(each), hosts[each], each.uses_kvm, each)
    )
