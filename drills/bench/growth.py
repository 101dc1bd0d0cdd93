"""Samples what a pool's nodes hold, and reports how that changed over a run."""

import os
import statistics
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from drills.bench.gauges import cpu_seconds, require, server_processes
from tidepool import process_tree
from tidepool.local.launcher import LOG_FILE
from tidepool.local.pool import LocalPool
from tidepool.model.views import Role

SAMPLES_FILE, VERDICT_FILE = "samples.jsonl", "verdict.txt"
MIB = 1 << 20
_GROUPS = {Role.BROKER: "brokers", Role.SITE: "controllers", Role.HOST: "agents"}


class Tally(Struct):
    checked: int = 0
    saves: int = 0
    restores: int = 0


class Use(Struct, frozen=True):
    """Of one node's own process and folder. Its jobs' processes are left out."""

    pss_mib: float
    heap_mib: float  # unlike PSS, it does not rise when a forked node copies a page that it shared
    files: int
    threads: int
    data_mib: float
    entries: int  # in its folder
    log_mib: float


class Sample(Struct, frozen=True):
    minute: float
    load: float
    cpu_seconds: float
    tally: Tally
    groups: dict[str, dict[str, Use]]


def sample(pool: LocalPool, mortal: list[str], minute: float, tally: Tally) -> Sample:
    """Only a `mortal` node may be missing."""
    groups: dict[str, dict[str, Use]] = defaultdict(dict)
    cpu = 0.0
    for node in pool.nodes:
        process, is_mortal = pool.process(node), node.name in mortal
        require(process or is_mortal, f"{node.name} is running")
        if process:
            with suppress(KeyError, OSError):  # it has just been killed
                use = _use_of(process.pid, pool.folder(node))
                groups["restarted agents" if is_mortal else _GROUPS[node.role]][node.name] = use
                cpu += cpu_seconds(process.pid)
        if node.role is Role.BROKER:
            for name, pid in server_processes(pool, node).items():
                if name != "main":
                    groups[f"{name} processes"][node.name] = _use_of(pid, None)
                    cpu += cpu_seconds(pid)
    return Sample(minute, os.getloadavg()[0], cpu, tally, groups)


def record(folder: Path, taken: Sample) -> None:
    with (folder / SAMPLES_FILE).open("ab") as file:
        file.write(msgspec.json.encode(taken) + b"\n")


def conclude(folder: Path, verdict: str) -> None:
    (folder / VERDICT_FILE).write_text(verdict)


def report(folder: Path) -> str:
    """The first half includes warming up, so a leak shows best between the last two quarters."""
    file, verdict = folder / SAMPLES_FILE, folder / VERDICT_FILE
    state = verdict.read_text() if verdict.exists() else "not finished; every answer so far is right"
    whole_lines = file.read_bytes().rpartition(b"\n")[0] if file.exists() else b""
    samples = msgspec.json.Decoder(Sample).decode_lines(whole_lines)
    if len(samples) < 4:
        return f"{state}. It takes four samples to report, and there are {len(samples)}."
    first, last = samples[0], samples[-1]
    cores = (last.cpu_seconds - first.cpu_seconds) / (last.minute - first.minute) / 60
    lines = [
        f"Minute {last.minute:.0f}: {state}.",
        f"{last.tally.checked} jobs checked: {last.tally.saves} saves and {last.tally.restores} restores.",
        f"The nodes used {cores:.1f} cores, under a load of {min(each.load for each in samples):.0f} to "
        f"{max(each.load for each in samples):.0f}.",
    ]
    titles = ("1st half", "2nd half", "growth", "3rd qtr", "4th qtr", "growth")
    for group, nodes in sorted(last.groups.items()):
        lines += ["", f"{f'Mean of {len(nodes)} {group}':28}" + "".join(f"{title:>10}" for title in titles)]
        for measure in Use.__struct_fields__:
            series = [_mean(each.groups[group], measure) for each in samples if group in each.groups]
            lines.append(f"  {measure:26}{_halves(series)}{_halves(series[len(series) // 2 :])}")
    return "\n".join(lines)


def _mean(nodes: dict[str, Use], measure: str) -> float:
    return statistics.fmean(getattr(use, measure) for use in nodes.values())


def _halves(series: list[float]) -> str:
    middle = len(series) // 2
    before, after = statistics.fmean(series[:middle]), statistics.fmean(series[middle:])
    return f"{before:10.3f}{after:10.3f}{after - before:+10.3f}"


def _use_of(pid: int, folder: Path | None) -> Use:
    """A broker's children have no folder of their own."""
    memory = process_tree.read_fields(f"/proc/{pid}/smaps_rollup")
    pss, heap = (int(memory[name].split()[0]) / 1024 for name in ("Pss", "Anonymous"))
    files, threads = (len(os.listdir(f"/proc/{pid}/{name}")) for name in ("fd", "task"))
    sizes = _sizes_under(folder) if folder else {}
    log = sizes.pop(str(folder / LOG_FILE)) if folder else 0
    return Use(pss, heap, files, threads, sum(sizes.values()) / MIB, len(sizes), log / MIB)


def _sizes_under(folder: Path) -> dict[str, int]:
    sizes = {}
    for parent, folders, files in os.walk(folder):
        for name in (*folders, *files):
            with suppress(FileNotFoundError):
                path = os.path.join(parent, name)
                sizes[path] = os.lstat(path).st_blocks * 512
    return sizes
