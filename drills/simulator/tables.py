"""python -m drills.simulator.tables FOLDER...: a sweep's figures, as Markdown tables."""

import gzip
import pickle
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import click

from drills.scenario import Group, Scenario
from drills.simulator.accounts import HOUR, Accounts, Part
from drills.simulator.figures import figures
from drills.trace import LABS_AT_ONCE

SUFFIX = ".books"
CAUSES = {
    "Own": [Part.OWN],
    "Pause": [Part.PAUSES],
    "CPU": [Part.CPU],
    "Shared": [Part.SHARED],
    "Disk": [Part.DISK],
    "Redone": [Part.REDONE],
    "Restore": [Part.DETECTION, Part.RESCUE, Part.FETCHING, Part.PREPARING],
    "Link": [Part.LINK],
    "Slot": [Part.SLOT],
    "Stranded": [Part.STRANDED],
    "Rest": [Part.HOST_PAUSED, Part.ENDS],
}
# The outages that a variant is about.
OUTAGES = {
    "full": "anchor-1",
    "reboot": Group.HOSTS,
    "surprise": Group.BIGGEST_LAB,
    "three-labs": LABS_AT_ONCE,
    "shared-power": LABS_AT_ONCE,
    "blackout": Group.ANY_CAMPUS,
}
WEEKS_OUTAGES = ("lab-power", "campus-power", "cut-off", "reboot", "night")
Row = dict[str, str]


class Result(NamedTuple):
    variant: str
    policy: str
    seed: int
    scenario: Scenario
    books: Accounts
    seconds: float  # that it took


@click.command()
@click.argument("folders", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
def main(folders: tuple[Path, ...]) -> None:
    """Read the books under FOLDERS. They are pickles, so name only your own sweeps."""
    click.echo(of(folders))


def of(folders: Iterable[Path]) -> str:
    groups: defaultdict[tuple[str, str], list[Result]] = defaultdict(list)
    for path in sorted(path for folder in folders for path in folder.rglob(f"*{SUFFIX}")):
        result = pickle.loads(gzip.decompress(path.read_bytes()))
        groups[result.variant, result.policy].append(result)
    if not groups:
        raise click.ClickException("There are no books. A slice writes none before its first whole hour.")
    lost, causes, others, outages, groups_of_jobs = [], [], [], [], []
    for (variant, policy), results in groups.items():
        name, found = {"Variant": variant, "Policy": policy}, _figures(results)
        lost.append(name | _lost(found, results))
        causes.append(name | _causes(found))
        others.append(name | _others(found, results[0].scenario))
        groups_of_jobs += [name | row for row in _groups(found)]
        for cause in filter(found["restores"].get, (OUTAGES.get(variant, ""), *WEEKS_OUTAGES)):
            times = {
                (each.seed, hit.outage_at)
                for each in results
                for hit in each.books.restores
                if hit.cause == cause
            }
            outages.append(
                name | {"Cause": cause, "Outages": str(len(times))} | _outage(found["restores"][cause])
            )
    hours = sum(result.seconds for results in groups.values() for result in results) / HOUR
    return "\n\n".join(
        [
            *(_table(rows) for rows in (lost, causes, others, outages, groups_of_jobs) if rows),
            f"{hours:.2f} core hours",
        ]
    )


def _figures(results: list[Result]) -> dict[str, Any]:
    books = Accounts.joined([result.books for result in results])
    return figures(books, results[0].scenario, drained=False)


def _lost(found: dict[str, Any], results: list[Result]) -> Row:
    seeds = sorted({result.seed for result in results})
    by_seed = [_figures([each for each in results if each.seed == seed])["lost_percent"] for seed in seeds]
    parts, written = found["lost_percent_by_part"], found["written_gb_a_host_a_day"]
    return {
        "Hours": f"{sum(each.books.seconds for each in results) / HOUR:.0f}",
        "Lost, %": f"{found['lost_percent']:.3f}",
        "By seed": " ".join(f"{each:.2f}" for each in by_seed),
        **{name: f"{sum(parts[part] for part in each):.3f}" for name, each in CAUSES.items()},
        "To start": f"{found['lost_percent_before_starting']:.3f}",
        "p95": _numbers([found["lost_percent_p95"]], 1),
        "GB a day: mean; worst": f"{written['mean']:.0f}; {written['worst']:.0f}",
    }


def _causes(found: dict[str, Any]) -> Row:
    causes = (f"{cause}: {lost:.2f}" for cause, lost in found["lost_percent_by_cause"].items())
    return {
        "Started over: all; with a save": _numbers(
            found["started_over"][key] for key in ("in_all", "with_a_save")
        ),
        "Down and redone, by cause": "; ".join(causes),
    }


def _others(found: dict[str, Any], scenario: Scenario) -> Row:
    campuses = [campus.name for campus in scenario.campuses if len(campus.labs) >= 3]
    gaps = [found["balance"][name]["widest_gap_points"] for name in campuses if name in found["balance"]]
    stranded = (found["restores"].get(cause) for cause in ("churn", "class-change"))
    job_hours = max(found["kept_hours"], 1e-9)
    return {
        "Worst 1%: 2-4; 4-12; 12-30 h": _numbers(found["lost_percent_p99_by_hours"].values(), 1),
        "Goodput": f"{found['goodput_percent']:.1f}",
        "Gap": _numbers([max(gaps, default=None)]),
        "Stranded: churn; classes": "; ".join(
            f"{e['stranded']}/{e['count']}" if e else "-" for e in stranded
        ),
        "Saves; drafts an hour": _numbers([found["saves"] / job_hours, found["drafts"] / job_hours], 1),
        "Ages, s: drafts; saves; p99; oldest": _ages(found["age_seconds"]),
        "Failed sends": _numbers([sum(found["failed_transfers"].values()) / job_hours], 1),
        "Labs, %: mean; worst": _numbers(100 * found[f"{key}_link_use"]["labs"] for key in ("mean", "worst")),
        "Uplinks": _numbers(100 * found[f"{key}_link_use"]["uplinks"] for key in ("mean", "worst")),
        "MB a kept hour": f"{found['uplink_mb_per_kept_hour']:.0f}",
    }


def _ages(ages: dict[str, dict[str, float]]) -> str:
    if not ages:
        return "-"
    return _numbers(
        [ages["saved or drafted"]["mean"], *(ages["saved"][key] for key in ("mean", "p99", "worst"))]
    )


def _groups(found: dict[str, Any]) -> Iterator[Row]:
    """Only a pool of unlike jobs has them."""
    for key in ("gb", "cores", "campus", "cpu_class") if len(found["by_gb"]) > 1 else ():
        groups = found[f"by_{key}"].items()
        figures = (
            f"{name}: {each['lost_percent']:.2f} ({_numbers([each['lost_percent_p95']], 1)})"
            for name, each in groups
            if name != "none"
        )
        yield {"By": key.replace("_", " "), "Lost, % (p95)": "; ".join(figures)}


def _outage(after: dict[str, Any]) -> Row:
    return {
        "Jobs hit": str(after["count"]),
        "Stranded": str(after["stranded"]),
        "Down, s: median; p99": _numbers(after[f"down_seconds_p{rank}"] for rank in (50, 99)),
        "With a copy": _numbers(after[f"with_a_copy_down_seconds_p{rank}"] for rank in (50, 99)),
        "Within 5 min": str(after["within_5_minutes"]),
        "Two labs again, p95": _numbers([after["two_labs_seconds_p95"]]),
    }


def _numbers(values: Iterable[float | None], places: int = 0) -> str:
    return "; ".join("-" if value is None else f"{value:.{places}f}" for value in values)


def _table(rows: list[Row]) -> str:
    lines = [list(rows[0]), ["---"] * len(rows[0]), *(list(row.values()) for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    return "\n".join(f"| {' | '.join(map(str.ljust, line, widths))} |" for line in lines)


if __name__ == "__main__":
    main()
