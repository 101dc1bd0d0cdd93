"""Which hosts may resume a snapshot, and what the kernel keeps for a process that the next must have too."""

import msgspec
import pytest

from tidepool.host.runtime.snapshot import platform
from tidepool.model.cpu_features import WORDS
from tidepool.model.platforms import Cpu, Platform

AVX, AVX_512, PKRU = {2: 576}, {5: 1088, 6: 1152, 7: 1664}, {9: 2688}
FMA, HYPERVISOR, RESERVED = 1 << 12, 1 << 31, 1 << 16


def cpu(ecx=FMA, offsets=AVX):
    rows = [f"13 {component} 0 {offset} 0 0" for component, offset in offsets.items()]
    return platform.cpu_of(
        "\n".join([str(3 + sum(1 << each for each in offsets)), f"1 0 0 0 {ecx} 0", *rows])
    )


@pytest.mark.parametrize(
    ("saved", "target", "lack"),
    [
        (cpu(0), cpu(), ""),
        (cpu(), cpu(0), "a CPU with fma"),
        (cpu(FMA | HYPERVISOR), cpu(), ""),
        (cpu(FMA | RESERVED), cpu(), "a CPU with feature 16"),
        (cpu(), cpu(offsets=AVX | PKRU), ""),
        (cpu(offsets=AVX | PKRU), cpu(), "the registers"),
        (cpu(offsets=AVX | PKRU), cpu(offsets=AVX | {9: 2432}), "the registers"),
        (cpu(offsets=AVX | PKRU), cpu(offsets=AVX | AVX_512 | PKRU), "the registers"),
        (cpu(offsets=AVX | AVX_512), cpu(), "the registers"),
    ],
)
def test_a_cpu_must_have_every_instruction_and_the_same_registers(saved, target, lack):
    assert target.lacks(saved).partition(" of CPU class")[0] == lack


def test_a_platform_is_small():
    assert all(len(word.names.split()) <= 32 for word in WORDS)
    assert len(msgspec.msgpack.encode(platform.this_platform())) < 140


def test_a_host_can_claim_another_platform(monkeypatch):
    claimed = Platform("debian-99", Cpu(b"\x01", "7,576"))
    monkeypatch.setenv(platform.CLAIM, msgspec.json.encode(claimed).decode())
    assert platform.this_platform.__wrapped__() == claimed


async def test_sched_getcpu_follows_each_threads_moves(moved):
    source = """
import ctypes, threading
def visit(cpu):
    os.sched_setaffinity(0, {cpu})
    return ctypes.CDLL(None).sched_getcpu() == cpu
def follow(): gate.wait(); seen.append(all(map(visit, sorted(os.sched_getaffinity(0))[:3])))
gate, seen = threading.Event(), []
(other := threading.Thread(target=follow)).start()
move(); gate.set(); follow(); other.join(); print(seen)
"""
    assert await moved(source) == "[True, True]\n"
