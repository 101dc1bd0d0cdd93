"""What a save and a restore of real programs cost on a local pool, beside the roofline and the peers.

CASES are the programs java, torch, minimap2 and stencil; the shapes plain, scattered, forked, processes,
cold, large and largest; and slowdown. By default all run but the last three shapes, which need 25 GB of disk
each, and up to 50 of memory. A program takes about two minutes, and its peers as long again.
The first check of its output runs it outside for as long once more.
It needs root, for namespaces and for stock CRIU.

\b
python -m drills.bench.real_programs stencil --no-peers --no-restore --saves 1
python -m drills.bench.real_programs java forked --tidepool OLD/bin/tidepool
"""

import asyncio
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import click

from drills.bench.gauges import TIDEPOOL
from drills.bench.real_programs import cases, peers, report
from drills.bench.real_programs.cases import SHAPES, Plan
from drills.bench.real_programs.pool import Figures
from drills.bench.real_programs.programs import PACKAGES, PROGRAMS, compiled

CASES = (*PROGRAMS, *SHAPES, "slowdown")
CHECKOUT = Path(__file__).parents[3]
APART = ("unshare", "--net", "--pid", "--kill-child", "--mount-proc", "bash", "-ec")
INIT = 'ip link set lo up; mount -t tmpfs -o size={} bench /dev/shm; "$@"; exit'  # it stays, to reap orphans


@click.command(help=__doc__)
@click.argument("names", metavar="[CASES]...", type=click.Choice(CASES), nargs=-1)
@click.option("--tidepool", default=TIDEPOOL, help="The command to measure. By default this checkout's.")
@click.option("--saves", type=click.IntRange(1), default=3, show_default=True, help="How many are timed.")
@click.option("--restore/--no-restore", default=True, help="Kill the runner, and check what the job prints.")
@click.option("--peers/--no-peers", "with_peers", default=True, help="Stock CRIU with tar, borg and restic.")
@click.option("--at-once", type=click.IntRange(1), default=1, help="Divide the cores among so many cases.")
@click.option("--json", "json_file", type=Path, help="Write every figure there too.")
@click.option("--prepare", is_flag=True, help="Only fetch and build what the cases need.")
@click.option("--inside", type=click.Choice(("pool", "peers")), hidden=True)
def main(
    names: tuple[str, ...],
    tidepool: str,
    saves: int,
    restore: bool,
    with_peers: bool,
    at_once: int,
    json_file: Path | None,
    prepare: bool,
    inside: str | None,
) -> None:
    if not (command := shutil.which(tidepool)):
        raise click.ClickException(f"There is no command {tidepool}.")
    plan = Plan(os.path.abspath(command), saves, restore)
    if inside:
        _measure(names[0], inside, plan)
        return
    names = names or tuple(name for name in CASES if name not in ("cold", "large", "largest"))
    parts = [(name, "pool") for name in names]
    parts += [(name, "peers") for name in names if name in PROGRAMS and with_peers]
    _prepare(parts)
    if prepare:
        return
    found, failed = _run_apart(parts, plan, at_once)
    report.show(found)
    print(f"On {len(os.sched_getaffinity(0)) // at_once} cores a case. The load is {os.getloadavg()[0]:.0f}.")
    if json_file:
        json_file.write_text(json.dumps(found))
    if failed:
        raise click.ClickException(f"Failed: {', '.join(failed)}.")


def _prepare(parts: list[tuple[str, str]]) -> None:
    programs = [PROGRAMS[name] for name, _ in parts if name in PROGRAMS]
    with_peers = any(side == "peers" for _, side in parts)
    needed = {"gcc", "iproute2", "util-linux-extra", *(peers.DEBIAN if with_peers else ())}
    needed.update(*(program.debian for program in programs))
    if lacking := sorted(package for package in needed if not os.path.exists(PACKAGES[package])):
        raise click.ClickException(f"Packages are missing. Run: apt-get install {' '.join(lacking)}")
    if os.geteuid():
        raise click.ClickException("Run it as root.")
    for name in ("witness", "shape"):
        compiled(name)
    for program in programs:
        program.flags()
    if with_peers:
        peers.stock_criu()


def _run_apart(
    parts: list[tuple[str, str]], plan: Plan, at_once: int
) -> tuple[dict[str, Figures], list[str]]:
    """Each part has its own namespaces, folder and cores. Returns the figures, and the parts that failed."""
    cores = sorted(os.sched_getaffinity(0))
    if not (each := len(cores) // at_once):
        raise click.ClickException(f"There are only {len(cores)} cores.")
    free = [cores[number * each : (number + 1) * each] for number in range(at_once)]
    flags = [f"--tidepool={plan.tidepool}", f"--saves={plan.saves}", *["--no-restore"] * (not plan.restores)]
    found: dict[str, Figures] = {name: defaultdict(list) for name, _ in parts}
    failed = []

    async def run(name: str, side: str, turns: asyncio.Semaphore) -> None:
        async with turns:
            pinned = ["taskset", "-c", ",".join(map(str, own := free.pop()))]
            module = [sys.executable, "-m", "drills.bench.real_programs", name, f"--inside={side}", *flags]
            init = INIT.format("1G" if name == "cold" else "50%")  # or its directory would be in memory
            print(f"Measuring {name} ({side})", file=sys.stderr)
            with tempfile.TemporaryDirectory(prefix="tidepool-bench-", ignore_cleanup_errors=True) as folder:
                child = await asyncio.create_subprocess_exec(
                    *("setpriv", "--pdeathsig=KILL", *pinned, *APART, init, "init", *module),
                    cwd=CHECKOUT,
                    env=os.environ | {"TMPDIR": folder},
                    stdout=subprocess.PIPE,
                    start_new_session=True,
                )
                try:
                    found[name] |= json.loads((await child.communicate())[0] or "{}")
                finally:
                    if child.returncode is None:
                        child.kill()
                        await asyncio.sleep(1)  # for the namespace's processes to end
            if child.returncode:
                failed.append(f"{name} ({side})")
            free.append(own)

    async def run_all() -> None:
        turns = asyncio.Semaphore(at_once)
        tasks = [asyncio.create_task(run(name, side, turns)) for name, side in parts]
        for number in (signal.SIGINT, signal.SIGTERM):  # what has been measured is still shown
            asyncio.get_running_loop().add_signal_handler(
                number, lambda: [task.cancel() for task in tasks if not task.cancelling()]
            )
        for (name, side), error in zip(
            parts, await asyncio.gather(*tasks, return_exceptions=True), strict=True
        ):
            if error:
                failed.append(f"{name} ({side}, {error!r})")

    asyncio.run(run_all())
    return found, failed


def _measure(name: str, side: str, plan: Plan) -> None:
    os.chdir(os.environ["TMPDIR"])
    os.chmod(".", 0o755)  # jobs run as another user
    figures: Figures = defaultdict(list)
    try:
        if side == "peers":
            peers.measure_peers(PROGRAMS[name], plan, figures)
        elif name in PROGRAMS:
            cases.measure_program(PROGRAMS[name], plan, figures)
        elif name in SHAPES:
            cases.measure_shape(SHAPES[name], plan, figures)
        else:
            cases.measure_slowdown(plan, figures)
    finally:
        print(json.dumps(figures))


if __name__ == "__main__":
    main()
