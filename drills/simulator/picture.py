"""python -m drills.simulator.picture OUT.svg LABEL=FILE ...: a day of several runs, side by side."""

import json
from collections.abc import Callable
from math import ceil
from pathlib import Path
from statistics import fmean
from typing import Any

import click
import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from drills.simulator.accounts import Part

HOURS = 24
BANDS = {  # from the bottom up
    "saving": ("#0072b2", [Part.OWN, Part.PAUSES, Part.CPU, Part.DISK]),
    "host paused, or not yet missed": ("#56b4e9", [Part.HOST_PAUSED, Part.DETECTION]),
    "fetching, preparing, start and end": ("#009e73", [Part.FETCHING, Part.PREPARING, Part.ENDS]),
    "redone work": ("#e69f00", [Part.REDONE]),
    "waiting for a slot": ("#cc79a7", [Part.SLOT, Part.SHARED]),
    "stranded": ("#b2182b", [Part.STRANDED]),
}
LINES: dict[str, tuple[str, str, str, Callable[[list[float]], float]]] = {
    "busiest lab link": ("#444444", ":", "lab_use", max),
    "lab links, mean": ("#444444", "-", "lab_use", fmean),
    "busiest uplink": ("#d55e00", ":", "uplink_use", max),
    "uplinks, mean": ("#d55e00", "-", "uplink_use", fmean),
}
SAME_SCALE = 5  # runs that lose up to this many times what the best does share its axis
Hours = list[dict[str, Any]]


@click.command()
@click.argument("out", type=click.Path(dir_okay=False, path_type=Path))
@click.argument("runs", nargs=-1, required=True, metavar="LABEL=FILE...")
@click.option("--day", type=click.IntRange(1), default=1, help="Which day of each run.")
@click.option("--title", default="A simulated day")
def main(out: Path, runs: tuple[str, ...], day: int, title: str) -> None:
    """Draw lost time, its parts and link load, hour by hour. OUT's suffix chooses the format."""
    days = dict(_read(run, day) for run in runs)
    # With a fixed salt and no date, the same runs give the same file.
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 10}):
        draw(days, title).savefig(out, dpi=110, metadata={"Date": None})


def draw(days: dict[str, Hours], title: str) -> Figure:
    figure = Figure(figsize=(max(9.0, 2.6 * len(days)), 6.4), layout="constrained")
    above, below = figure.subplots(2, len(days), sharex=True, squeeze=False, height_ratios=(2, 1))
    means = {label: fmean(map(_lost, hours)) for label, hours in days.items()}
    alike = [label for label in days if means[label] <= SAME_SCALE * min(means.values())]
    for (label, hours), lost, links in zip(days.items(), above, below, strict=True):
        peers = alike if label in alike else [other for other in days if other not in alike]
        _draw_lost(lost, hours, max(_lost(hour) for peer in peers for hour in days[peer]))
        lost.set_title(f"{label}\n{means[label]:.2f}% lost" + ("" if label in alike else " (larger scale)"))
        _draw_links(links, hours)
    above[0].set_ylabel("Job time lost")
    below[0].set_ylabel("Link budget used")
    figure.suptitle(title, fontweight="bold")
    figure.legend(
        handles=[*above[0].containers, *below[0].lines], loc="outside lower center", ncols=5, frameon=False
    )
    return figure


def _draw_lost(axes: Axes, hours: Hours, highest: float) -> None:
    bottom = [0.0] * len(hours)
    for name, (colour, parts) in BANDS.items():
        heights = [sum(hour["lost_percent"][part] for part in parts) for hour in hours]
        axes.bar(range(len(hours)), heights, 0.9, bottom, align="edge", color=colour, label=name)
        bottom = [below + height for below, height in zip(bottom, heights, strict=True)]
    _frame(axes, 1.05 * highest)


def _draw_links(axes: Axes, hours: Hours) -> None:
    middles = [hour + 0.5 for hour in range(len(hours))]
    for name, (colour, style, key, summary) in LINES.items():
        axes.plot(middles, [100 * summary(hour[key]) for hour in hours], style, color=colour, label=name)
    axes.set(xlim=(0, HOURS), xticks=range(0, HOURS + 1, 6), xlabel="Hour of the day")
    _frame(axes, 105)


def _frame(axes: Axes, top: float) -> None:
    axes.set(ylim=(0, top or 1), axisbelow=True)
    axes.yaxis.set_major_formatter("{x:g}%")
    axes.grid(axis="y", color="#e5e5e5")
    axes.spines[["top", "right"]].set_visible(False)


def _lost(hour: dict[str, Any]) -> float:
    return float(sum(hour["lost_percent"].values()))


def _read(run: str, day: int) -> tuple[str, Hours]:
    label, _, file = run.rpartition("=")
    try:
        hours = json.loads(Path(file).read_text())["hours"]
    except (OSError, ValueError, KeyError, TypeError) as error:
        raise click.ClickException(
            f"{file} is not a file that the simulator's --out wrote: {error}"
        ) from None
    if len(hours) <= (day - 1) * HOURS:
        raise click.ClickException(f"{file} ends on day {ceil(len(hours) / HOURS)}. Choose an earlier --day.")
    return label or Path(file).stem, hours[(day - 1) * HOURS : day * HOURS]


if __name__ == "__main__":
    main()
