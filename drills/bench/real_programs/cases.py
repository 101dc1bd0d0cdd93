"""What is done to each program and shape on a pool. Each case adds its figures to those that it is given."""

import shlex
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

from drills.bench import slowdown
from drills.bench.gauges import require, timed, wait_until
from drills.bench.real_programs.pages import Pages
from drills.bench.real_programs.pool import GB, Figures, Job
from drills.bench.real_programs.programs import OUTSIDE, Program, compiled
from drills.bench.real_programs.roofline import Roofline, best_packing

WARM_STEPS = 4
GAP_SECONDS = 5  # of work, at least, between saves
MIB = 2**20
SLOWED = {"stat": "Python that calls stat", "brief programs": "a pipeline that forks"}
PAIRS = 7


class Plan(NamedTuple):
    tidepool: str
    saves: int  # after the first
    restores: bool


class Shape(NamedTuple):
    """The arguments of jobs/shape.c."""

    mib: int
    spread: int = 1
    processes: int = 1
    own_mib: int = 16
    file_mib: int = 0

    @property
    def size(self) -> int:
        return (self.mib + self.processes * self.own_mib) * MIB


SHAPES = {
    "plain": Shape(1430),
    "scattered": Shape(1430, spread=4),
    "forked": Shape(1430, processes=64, own_mib=1),
    "processes": Shape(0, processes=400, own_mib=1),
    "cold": Shape(1900, file_mib=5700),
    "large": Shape(7600),
    "largest": Shape(15250),
}


def measure_program(program: Program, plan: Plan, figures: Figures) -> None:
    roofline, pages = Roofline(), Pages()
    job = Job(plan.tidepool, program.command, program.flags())
    job.wait_for_steps(WARM_STEPS)
    job.wait_for_first_save()  # the pool's own, which would fall among the timed ones
    pages.scan(job.processes())
    whole, first_peak = best_packing(pages.sample), job.agents_peak()
    job.save()
    for _ in range(plan.saves):
        time.sleep(GAP_SECONDS)
        changed = pages.scan(job.processes())
        floor = roofline.save(pages.size, changed, best_packing(pages.sample))
        spent = job.save()
        _note_pause(spent, roofline.pause(pages.size), figures)
        figures["changed"].append(100 * changed / pages.size)
        figures["cpu"].append(spent["cpu"])
        figures["cpu/runner"].append(spent["runner's cpu"])
        figures["cpu/roofline"].append(floor)
        figures["cpu-per-gb"].append(spent["cpu"] / changed * GB)
        figures["cpu-per-gb/roofline"].append(floor / changed * GB)
        figures["sent"].append(spent["carried"] / 2 / 1e6)
        figures["writes"].append(spent["written"] / spent["carried"])
    figures["size"].append(pages.size / GB)
    figures["memory"].append(max(first_peak, peak := job.agents_peak()) / pages.size)
    figures["memory/after the first save"].append(peak / pages.size)
    if plan.restores:
        saved = job.committed()
        seconds = job.lose_host()
        time.sleep(GAP_SECONDS)
        require(len(output := job.finish()) > len(saved), "the restored job printed more")
        program.check(output)
        figures["restore"].append(seconds)
        figures["restore/roofline"].append(roofline.restore(pages.size, whole))


def measure_shape(shape: Shape, plan: Plan, figures: Figures) -> None:
    roofline, room = Roofline(), max(4096, 3 * shape.size // 2 // MIB)
    flags: list[str | Path] = ["-i", compiled("shape"), "--memory", f"{room}MiB", "--disk", "8GB"]
    job = Job(plan.tidepool, f"exec ./shape {' '.join(map(str, shape))}", flags, lent=f"{3 * room}MiB")
    filling, _ = timed(lambda: job.wait_for_steps(1))
    job.wait_for_first_save()
    if filling > 15:  # that save, which is due at 20 s, may have come before the job had its shape
        job.save()
    job.evict("cold")
    first_peak = job.agents_peak()
    figures["cpu/until it was first saved whole"].append(job.cpu_so_far())
    figures["pause/until then"].append(job.longest_pause())
    for _ in range(plan.saves):
        job.evict("cold")
        spent = job.save()
        _note_pause(spent, roofline.pause(shape.size), figures)
        figures["cpu"].append(spent["cpu"])
        figures["read"].append(spent["read"] / 1e6)
    figures["size"].append(shape.size / GB)
    figures["memory"].append(max(first_peak, peak := job.agents_peak()) / shape.size)
    figures["memory/after the first save"].append(peak / shape.size)
    if plan.restores:
        seconds = job.lose_host()
        require(job.finish() == b"step\nright\n", "the restored job found every word right")
        figures["restore"].append(seconds)


def _note_pause(spent: dict[str, float], floor: float, figures: Figures) -> None:
    figures["pause"].append(spent["pause"])
    figures["pause/reported"].append(spent["reported"])
    figures["pause/roofline"].append(floor)


def measure_slowdown(plan: Plan, figures: Figures) -> None:
    """One job times each script that it is handed, in turn with runs outside, before and after a restore."""
    Path("in_c").touch()  # which one of the scripts looks at
    Path("gate").touch()
    serve = "while :; do if [ -e gate ]; then sh script >new; rm gate; mv new time; fi; sleep 0.05; done"
    job = Job(plan.tidepool, serve, ["-i", "in_c"])
    job.save()
    for when in ("before", "after"):
        for name, key in SLOWED.items():
            script = slowdown.TIMED.format(slowdown.PROGRAMS[key])
            (job.work / "script").write_text(f"sh -c {shlex.quote(script)} || echo failed")
            for _ in range(PAIRS):
                outside = int(subprocess.check_output(["sh", "-c", script], env=OUTSIDE))
                (job.work / "gate").touch()
                wait_until("the script", (result := job.work / "time").exists)
                figures[f"{name}/{when}"].append(100 * (int(result.read_text()) / outside - 1))
                result.unlink()
        if when == "before":
            job.save()
            job.lose_host()
    job.finish()
