"""`python -m drills.chaos --seeds 0-999 --jobs 8`, or `--seeds 17 --trace` to read one run."""

import logging
import re
import sys
from collections import Counter
from functools import partial
from multiprocessing import Pool

import click

from drills.chaos.trial import Result, run_seed


@click.command()
@click.option("--seeds", default="0-99", show_default=True, help="One seed, or a range such as 0-999.")
@click.option("--jobs", default=1, type=click.IntRange(1), show_default=True, help="Processes to use.")
@click.option("--trace", is_flag=True, help="Print every fault, message and write, in one process.")
@click.option("--reached", is_flag=True, help="Print how often each rare event came about.")
@click.option("--upkeep", is_flag=True, help="Also drain labs, change classes and stock software.")
@click.option("--damage", is_flag=True, help="Instead, also break a lab, fill disks, rot and start cold.")
@click.option("--crowd", is_flag=True, help="Instead, add queues, large and growing jobs, and cuts of pairs.")
@click.option("--networks", is_flag=True, help="Also add NATs, firewalls, slow hosts and dying relays.")
@click.option("--workflows", is_flag=True, help="Jobs also wait for others, which are rerun and removed.")
@click.option("--snapshots/--no-snapshots", default=True, help="Most jobs take them, on unlike hosts.")
@click.option("--only-snapshots", is_flag=True, help="No job asks to be saved as files.")
@click.option("--dear-writes", is_flag=True, help="Writes are dear, and planned stops save first.")
@click.option("--restricted", is_flag=True, help="Most jobs are bound to some of the campuses.")
@click.option("--ill-timed", is_flag=True, help="Also hold up orders, and stop jobs in outages and moves.")
@click.option("--reboots", is_flag=True, help="Also reboot hosts in good order, some in erased labs.")
@click.option("--sharing", is_flag=True, help="Displaced jobs share hosts, and jobs grow in memory.")
@click.option(
    "--cut-offs", is_flag=True, help="Also cut campuses off from the brokers, and take their hosts."
)
@click.option("--old-hosts", is_flag=True, help="Some hosts run 0.5.1, and half of those are upgraded.")
@click.option("--long-jobs", is_flag=True, help="Instead, much unsaved work meets stops, on thin links.")
@click.option("--lost-work", is_flag=True, help="Work that is repeated needs a reason, as with --long-jobs.")
def main(
    seeds: str,
    jobs: int,
    trace: bool,
    reached: bool,
    upkeep: bool,
    damage: bool,
    crowd: bool,
    networks: bool,
    workflows: bool,
    snapshots: bool,
    only_snapshots: bool,
    dear_writes: bool,
    restricted: bool,
    ill_timed: bool,
    reboots: bool,
    sharing: bool,
    cut_offs: bool,
    old_hosts: bool,
    long_jobs: bool,
    lost_work: bool,
) -> None:
    """Run the product's cores under seeded faults. Exits 1 if any seed breaks a promise."""
    if not (bounds := re.fullmatch(r"(\d+)(?:-(\d+))?", seeds)) or int(bounds[2] or bounds[1]) < int(
        bounds[1]
    ):
        raise click.BadParameter("give one seed, or a rising range such as 0-999", param_hint="--seeds")
    chosen = range(int(bounds[1]), int(bounds[2] or bounds[1]) + 1)
    logging.disable(logging.WARNING)
    run = partial(
        run_seed,
        upkeep=upkeep,
        damage=damage,
        crowd=crowd,
        networks=networks,
        workflows=workflows,
        snapshots=snapshots,
        only_snapshots=only_snapshots,
        dear_writes=dear_writes,
        restricted=restricted,
        ill_timed=ill_timed,
        reboots=reboots,
        sharing=sharing,
        cut_offs=cut_offs,
        old_hosts=old_hosts,
        long_jobs=long_jobs,
        lost_work=lost_work,
    )
    if trace:
        results = [_report(run(seed, click.echo)) for seed in chosen]
    else:
        with Pool(jobs) as pool:
            results = [_report(result) for result in pool.imap_unordered(run, chosen)]
    if reached:
        _print_reached(results)
    broken = Counter(result.promise for result in results if result.promise)
    hours = sum(result.seconds for result in results) / 3600
    click.echo(
        f"{len(results):,} seeds, {hours:,.1f} pool hours, {broken.total():,} failed {dict(broken) or ''}"
    )
    sys.exit(bool(broken))


def _report(result: Result) -> Result:
    if result.promise:
        click.echo(f"seed {result.seed} at {result.seconds:.1f} s: {result.how}")
    return result


def _print_reached(results: list[Result]) -> None:
    times = sum((result.reached for result in results), Counter[str]())
    seeds = Counter(event for result in results for event in result.reached)
    click.echo(f"{'times':>9} {'seeds':>7}")
    for event in sorted(times):
        click.echo(f"{times[event]:9,} {seeds[event]:7,}  {event}")


if __name__ == "__main__":
    main()
