"""The platform to which this host's snapshots are bound. The rule is in journal/snapshot-platforms.md."""

import os
import re
from functools import cache

import msgspec

from tidepool.engine import building, source
from tidepool.model.cpu_features import AVX10_VERSION, EBX, VENDOR, WORDS
from tidepool.model.platforms import Cpu, Platform

# Raise it when a snapshot gains anything that an earlier release would not restore exactly.
FORMAT = 3
# For tests and local pools: a `Platform` as JSON, which the host claims in place of its own.
CLAIM = "TIDEPOOL_TEST_PLATFORM"
OLDEST_LINUX = (5, 15)  # calls.py marks a call in bits of its number that older ones do not ignore
_PKRU = 9  # among the components of XSAVE
_VENDORS = {b"Genu": 1, b"Auth": 2}  # by the start of their names


@cache
def this_platform() -> Platform:
    """Raises `NoEngine`."""
    if claim := os.environ.get(CLAIM):
        return msgspec.json.decode(claim, type=Platform)
    if tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < OLDEST_LINUX:
        raise source.NoEngine("Snapshots need Linux 5.15 or newer. Upgrade the kernel.")
    return Platform(source.os_release(), cpu_of(source.run(building.program("cpuid"))), FORMAT)


def has_been_upgraded() -> bool:
    """Since `this_platform` last looked."""
    return not os.environ.get(CLAIM) and this_platform().os != source.os_release()


def cpu_of(report: str) -> Cpu:
    """From what engine/cpuid.c prints."""
    (enabled,), *rows = ([int(word) for word in line.split()] for line in report.splitlines())
    leaves = {(leaf, subleaf): registers for leaf, subleaf, *registers in rows}
    features = b""
    for word in WORDS:
        value = leaves.get((word.leaf, word.subleaf), [0] * 4)[word.register]
        if word is AVX10_VERSION:
            value = (1 << min(value & 0xFF, 32)) - 1
        elif word is VENDOR:
            value = _VENDORS.get(value.to_bytes(4, "little"), 4)
        features += word.counted(value).to_bytes(4, "little")
    offsets = {each: leaves[0xD, each][EBX] for each in range(2, 63) if enabled >> each & 1}
    keys = f"+{offsets.pop(_PKRU)}" if _PKRU in offsets else ""
    layout = ",".join([f"{enabled & ~(1 << _PKRU):x}", *map(str, offsets.values())])
    return Cpu(features.rstrip(b"\0"), layout + keys)
