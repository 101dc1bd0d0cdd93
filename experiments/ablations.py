"""python -m experiments.ablations: each scheduling rule switched off by itself, on the case that it is for.

It prints one line of JSON for each run. To run it faster, copy this file into a folder that was made by
`python -m drills.simulator.compile`, and start it there. journal/rules.md has the results.
"""

import gc
import json
import os
from concurrent.futures import ProcessPoolExecutor, as_completed
from multiprocessing import get_context
from pathlib import Path
from typing import Any, NamedTuple

import click
from msgspec.structs import replace

import drills
from drills.scenario import Action, Fault, Scenario, read_scenario
from drills.simulator.accounts import HOUR
from drills.simulator.costs import Costs
from drills.simulator.figures import advance, figures
from drills.simulator.slices import GC_THRESHOLD, changed, new_pool
from tidepool.model.fleet import GBIT
from tidepool.policy.tuning import Tuning

SCENARIOS = Path(drills.__file__).parent / "scenarios"
RULES = {
    "as-is": (),
    "replicas": ("replica_share=0.0",),
    "exchange": ("exchange_loss_seconds=0.0",),
    "queue for an uplink": ("move_backlog_seconds=10.0",),
    "short jobs first": ("shortest_life_seconds=1e9",),
    "evacuation": ("evacuate_seconds=0.0",),
    "free slots in each lab": ("full_lab_loss_seconds=0.0",),
    "free holder": ("standby_free_share=2.0",),
    "strained labs": ("strained_link=1e9",),
    "lab may be off": ("power_off_loss_seconds=0.0",),
    "worn disks": ("wear_weight=0.0",),
    "spares": ("spare_from_seconds=1e9",),
    "noise": ("noise=0.0",),
    "waiting on trial": ("longest_trial_seconds=0.0",),
}
# Saves are rare and cross idle links, so that the whole pool runs three times as fast.
QUICK = ("save_cost_seconds=1.5", "least_draft_gain=1.0")


class Case(NamedTuple):
    variant: str
    campuses: tuple[str, ...]  # of the reference pool; all if empty
    hours: tuple[float, float, float]  # it begins, begins to count, and ends
    rules: tuple[str, ...]
    off: tuple[str, ...] = ()  # the labs or campuses that lose power, five minutes after it begins to count
    lab_link: int | None = None
    tuning: tuple[str, ...] = ()


PLACEMENT = (
    "free slots in each lab",
    "free holder",
    "strained labs",
    "lab may be off",
    "worn disks",
    "spares",
    "noise",
)
QUEUE = ("exchange", "replicas", "queue for an uplink", "short jobs first")
CASES = {  # the longest first
    "full-real": Case("full", (), (15, 16.5, 19), ()),
    "full": Case("full", (), (15, 16.5, 19), QUEUE, lab_link=100 * GBIT, tuning=QUICK),
    "blackout": Case("blackout", (), (1.5, 3, 3.25), ("replicas",), off=("beacon",)),
    "ferry": Case("full", ("estuary", "ferry"), (7, 9, 15), ()),
    "thin": Case("thin", ("beacon",), (7, 9.5, 11.5), PLACEMENT),
    "classes": Case("reference", ("beacon",), (8, 9.5, 13.5), (*PLACEMENT, "waiting on trial")),
    "reboot": Case("reboot", ("cove",), (3, 4.5, 5.5), ()),
    "closing": Case("reference", ("anchor",), (16, 17.25, 18.25), ("evacuation",)),
    "three-anchor": Case(
        "reference", ("anchor",), (2, 3, 3.5), PLACEMENT, ("anchor-5", "anchor-9", "anchor-13")
    ),
    "three-beacon": Case(
        "reference", ("beacon",), (2, 3, 3.5), PLACEMENT, ("beacon-5", "beacon-9", "beacon-13")
    ),
}


def scenario_of(case: Case) -> Scenario:
    whole = read_scenario(SCENARIOS / f"{case.variant}.toml")
    campuses = tuple(
        replace(each, labs=tuple(replace(lab, link=case.lab_link or lab.link) for lab in each.labs))
        for each in whole.campuses
        if each.name in case.campuses or not case.campuses
    )
    labs = {lab.name: campus.name for campus in campuses for lab in campus.labs}
    at = case.hours[1] * HOUR + 300
    off = [lab for lab, campus in labs.items() if lab in case.off or campus in case.off]
    faults = [Fault(at=at, action=Action.POWER_OFF, target=lab, lasts=HOUR) for lab in off]
    faults += [each for each in whole.faults if not off and each.target in (*labs, "hosts")]
    share = sum(lab.hosts for each in campuses for lab in each.labs) / sum(lab.hosts for lab in whole.labs)
    load = replace(whole.load, running=round(whole.load.running * share))
    duration = (case.hours[2] + 2) * HOUR
    return replace(whole, campuses=campuses, faults=tuple(faults), load=load, duration=duration)


def run(name: str, rule: str, seed: int) -> dict[str, Any]:
    gc.set_threshold(GC_THRESHOLD)
    case = CASES[name]
    scenario, (begin, first, end) = scenario_of(case), (hours * HOUR for hours in case.hours)
    pool = new_pool(scenario, seed, changed(Tuning(), case.tuning + RULES[rule]), Costs(), begin)
    advance(pool, first, lambda now: None)
    pool.accounts.open_at(first)
    advance(pool, end, lambda now: None)
    pool.accounts.close_window()
    pool.close()
    pool.accounts.close()
    found = figures(pool.accounts, scenario, drained=False)
    del found["hours"], found["balance"], found["saves_by_class"]
    return {"case": name, "rule": rule, "seed": seed, **found}


@click.command()
@click.option("--case", "cases", multiple=True, type=click.Choice(list(CASES)), default=list(CASES))
@click.option("--seed", "seeds", multiple=True, default=[1, 2, 3])
@click.option("--cores", default=os.cpu_count(), help="Of each machine.")
@click.option("--machines", default=1)
@click.option("--machine", default=0, help="Which of them this is, from 0.")
def main(cases: tuple[str, ...], seeds: tuple[int, ...], cores: int, machines: int, machine: int) -> None:
    runs = [(name, rule, seed) for name in cases for rule in ("as-is", *CASES[name].rules) for seed in seeds]
    with ProcessPoolExecutor(cores, get_context("spawn")) as workers:
        begun = {workers.submit(run, *each): each for each in runs[machine::machines]}
        for done in as_completed(begun):
            if error := done.exception():
                click.echo(f"{begun[done]} failed: {error!r}", err=True)
            else:
                click.echo(json.dumps(done.result()))


if __name__ == "__main__":
    main()
