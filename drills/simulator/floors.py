"""python -m drills.simulator.floors: the least that periodic captures can lose, given what they cost.

Everything else is ideal: links are evenly loaded and have no queues, memory never runs out, a restore needs
no fetch and no slot, and whatever can be is sent to a host with no job.
"""

from statistics import fmean

import click
import numpy as np
from numpy.typing import NDArray

from drills.scenario import DAY, JobClass, Scenario
from drills.simulator.baselines.intervals import hazard_of
from drills.simulator.costs import GB, Costs
from drills.simulator.slices import changed
from drills.simulator.sweep import VARIANTS, scenario_of
from tidepool.model.host_messages import SILENCE_SECONDS
from tidepool.model.spec import SNAPSHOT
from tidepool.policy.tuning import PAYLOAD_SHARE

Floats = NDArray[np.float64]
INTERVALS = np.geomspace(10, 6 * 3600, 90)
PRICES = (0.0, *np.geomspace(1e-12, 1e-6, 45))  # seconds a byte
HOLDERS = 2


@click.command()
@click.argument("variants", nargs=-1, type=click.Choice(list(VARIANTS)))
@click.option("--cost", multiple=True, metavar="KEY=VALUE")
def main(variants: tuple[str, ...], cost: tuple[str, ...]) -> None:
    click.echo("| Floor, % | With no budgets | Within the labs' links | And the disks' |")
    for variant in variants or ("reference", "programs", "thin", "whole"):
        found = floors(scenario_of(variant, 1), changed(Costs(), cost))
        click.echo(f"| {variant} | {' | '.join(f'{100 * each:.2f}' for each in found)} |")


def floors(scenario: Scenario, costs: Costs) -> tuple[float, float, float]:
    """Infinite where no plan keeps within a budget."""
    jobs, hosts = scenario.load.running, sum(lab.hosts for lab in scenario.labs)
    total, hazard = sum(kind.share for kind in scenario.jobs), hazard_of(scenario)
    plans = [(kind.share / total, _plans(scenario, kind, costs)) for kind in scenario.jobs]
    # A holder needs a first copy for each new job, and whenever it leaves or becomes the runner.
    first = sum(
        kind.share / total * fmean(kind.state) * (HOLDERS / fmean(kind.length) + (HOLDERS + 1) * hazard)
        for kind in scenario.jobs
    )
    packing = sum(kind.share / total * fmean(kind.packs_to) for kind in scenario.jobs)
    links = sum(lab.link * c.share * PAYLOAD_SHARE for c in scenario.campuses for lab in c.labs) / jobs
    links -= first * packing
    disks = scenario.campuses[0].daily_writes / DAY * hosts / jobs - first
    found = np.array(
        [
            sum(share * each[:, (np.array([1, link, disk]) @ each).argmin()] for share, each in plans)
            for link in PRICES
            for disk in PRICES
        ]
    )
    lost, fits = found[:, 0], found[:, 1] <= links
    is_sparing = fits & (found[:, 2] <= disks)
    return lost.min(), lost[fits].min(initial=np.inf), lost[is_sparing].min(initial=np.inf)


def _plans(scenario: Scenario, kind: JobClass, costs: Costs) -> Floats:
    """For each plan and pair of intervals: the share lost, and the rates across links and to disks."""
    hazard, churn, cores = hazard_of(scenario), scenario.churn, scenario.hosts.cores
    each_host = scenario.load.running / sum(lab.hosts for lab in scenario.labs)
    on_runner = costs.cpu_share(cores - max(1, round(each_host)))
    on_holder = on_runner * (each_host >= 1)
    drafts, saves = (each.ravel() for each in np.meshgrid(INTERVALS, INTERVALS))
    drafts, saves = drafts[drafts <= saves], saves[drafts <= saves]
    state, rate = np.full_like(drafts, fmean(kind.state)), scenario.campuses[0].host_link
    draft, save = (kind.working_set * -np.expm1(-each / kind.change_time) for each in (drafts, saves))
    packing = np.full_like(drafts, fmean(kind.packs_to))
    written = HOLDERS * costs.written(state * packing, save * packing) / saves
    relay = costs.send(save * packing) + costs.receive(state, save, packing)
    capture = costs.pause(state, draft) + kind.save_time + kind.exits * kind.start_time
    sending = costs.survey(state, packing) + costs.pack(draft, packing) + costs.send(draft * packing)
    capture += on_runner * (costs.seal(draft) + sending) + on_holder * costs.receive(state, draft, packing)
    draft, save = draft * packing, save * packing  # on the wire
    keeping = relay
    restore = costs.restore_seconds(state[0], 0.0, is_snapshot=kind.checkpoint == SNAPSHOT)
    restore += SILENCE_SECONDS + kind.start_time
    lost = capture / drafts + on_holder * (keeping / saves + costs.write_per_gb * written / GB)
    lost += hazard * (drafts / 2 + draft / rate + restore) + on_runner * costs.watch(state)
    lost += costs.unwanted_safe_point / kind.step
    lost += churn.pause / (churn.pause_every or np.inf)
    lost += hazard * save / rate * (drafts < saves)  # a draft is saved before the job resumes
    together = (hazard - 1 / (churn.stay or np.inf)) * (churn.classes.hosts if churn.classes else 0)
    far = together * (churn.classes.labs if churn.classes else 0)
    gap = (saves - drafts) / 2
    return np.hstack(
        [
            [lost + far * gap, draft / drafts + save / saves, written],
            [lost + together * gap, HOLDERS * save / saves, written],
        ]
    )


if __name__ == "__main__":
    main()
