"""Which hosts may resume a snapshot, and what the kernel keeps for a process that the next must have too."""

import asyncio
import re
from functools import cache
from pathlib import Path

import msgspec
import pytest

from tidepool.drivers.interface import Declined
from tidepool.drivers.sandbox import own_files
from tidepool.drivers.snapshot import platform
from tidepool.model.cpu_features import WORDS
from tidepool.model.platforms import Cpu, Platform

AVX, AVX_512, PKRU = {2: 576}, {5: 1088, 6: 1152, 7: 1664}, {9: 2688}
FMA, HYPERVISOR, RESERVED = 1 << 12, 1 << 31, 1 << 16


def cpu(ecx=FMA, offsets=AVX, vendor=b"GenuineIntel"):
    rows = [f"13 {component} 0 {offset} 0 0" for component, offset in offsets.items()]
    rows.append(f"0 0 13 {int.from_bytes(vendor[:4], 'little')} 0 0")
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
        (cpu(0), cpu(vendor=b"AuthenticAMD"), "a CPU with intel-rounding"),
        (cpu(vendor=b"AuthenticAMD"), cpu(vendor=b"HygonGenuine"), "a CPU with amd-rounding"),
        (Cpu(FMA.to_bytes(2, "little"), "7,576"), cpu(), ""),  # saved by 0.5.1, which noted no vendor
    ],
)
def test_a_cpu_must_have_every_instruction_and_the_same_registers_and_vendor(saved, target, lack):
    assert target.lacks(saved).partition(" of CPU class")[0] == lack


def test_this_host_is_of_the_vendor_that_linux_names():
    vendor = re.search(rb"vendor_id\s+: (\w+)", Path("/proc/cpuinfo").read_bytes())[1]
    assert not platform.this_platform().cpu.lacks(Cpu(cpu(0, vendor=vendor).features, ""))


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


@pytest.mark.parametrize("clock", ["monotonic", "process_time"])
async def test_clocks_work_when_each_restore_finds_another_vdso(start, monkeypatch, clock):
    """CRIU's fault 127 has it act as under another kernel."""
    read, hooks = own_files.read, b'"TIDEPOOL_HOOKS": "1"'
    monkeypatch.setattr(
        own_files, "read", lambda *name: read(*name).replace(hooks, hooks + b', "CRIU_FAULT": "127"')
    )
    monkeypatch.setattr(own_files, "_compiled", cache(own_files._compiled.__wrapped__))
    job = await start(
        python=f"""import ctypes, itertools
move(); last = 0
while not os.access("stop", os.F_OK):
    before, last = last, min(itertools.islice(iter(time.{clock}, None), 10000))
    assert before <= last
vdso = next(line for line in open("/proc/self/maps") if "[vdso]" in line)
print(ctypes.string_at(int(vdso.split("-")[0], 16), 4))"""
    )
    await job.at_move()
    job.go_on()
    while job.saves < 15:
        await asyncio.sleep(0.02)
        try:
            if job.saves in (1, 2):  # a real rehearsal is on the job's own kernel
                await job.rehearse()
            await job.restore(await job.save())
        except Declined as reason:
            job.declines.append(str(reason))
            assert len(job.declines) < 30, set(job.declines)
    (job.work / "stop").touch()
    assert (await job.finish()).stdout == "b'CRIU'\n"
