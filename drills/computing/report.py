"""Joins what was measured on separate machines."""

from statistics import fmean
from typing import Any

from drills.computing.measure import expected_lost

Line = dict[str, Any]
_HEADINGS = (
    *("Program", "Host", "Expected lost %", "Without steal %", "Lost %", "Lost outside %", "Age s"),
    *("Cycles", "Reported s", "First save s", "Agent CPU %", "GB a day", "Restore"),
)


def table(lines: list[Line]) -> str:
    rows = [_HEADINGS, *(_row(line, lines) for line in lines if "useful" in line)]
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def _row(run: Line, lines: list[Line]) -> tuple[str, ...]:
    there = [line for line in lines if line["host"] == run["host"]]
    alone = [line for line in there if "outside" in line and line["program"] == run["program"]]
    outside = fmean(line["outside"] for line in alone) if alone else run["useful_outside"]
    samples = [line for line in there if "agent_cpu" in line and run["since"] <= line["at"] <= run["until"]]
    reported = run["reported"] and sum(
        run["reported"].get(part, 0) for part in ("pause", "own", "restart", "cpu")
    )
    without_steal = None
    if samples and alone:
        stolen = _rate(samples, "stolen") / sum("useful" in line for line in there)
        stolen_outside = fmean(line["stolen_outside"] for line in alone)
        without_steal = 100 * expected_lost(run["useful"] + stolen, outside + stolen_outside, run["mean_age"])
    figures = (
        (100 * expected_lost(run["useful"], outside, run["mean_age"]), 2),
        (without_steal, 2),
        (100 * (1 - run["useful"] / outside), 2),
        (100 * (1 - outside), 2),
        (run["mean_age"], 0),
        (run["cycles"], 0),
        (reported, 3),
        (run["first_save"], 0),
        (100 * _rate(samples, "agent_cpu") if samples else None, 1),
        (86400e-9 * _rate(samples, "written") if samples else None, 0),
    )
    cells = ("-" if figure is None else f"{figure:.{places}f}" for figure, places in figures)
    return run["program"], run["host"], *cells, run["restored"]


def _rate(samples: list[Line], name: str) -> float:
    return float((samples[-1][name] - samples[0][name]) / (samples[-1]["at"] - samples[0]["at"]))
