"""`python -m drills.package SUITE FOLDER`, as root: plays `life.py` on Debian's bookworm or trixie.

The first run builds the system in FOLDER. The desktop can reach only the drill's own pool, and this
machine's KVM is never used.
"""

import shutil
import sys
from pathlib import Path

import click

from drills.desktop.__main__ import CHECKOUT, run
from drills.package import machine
from drills.package.life import JOURNAL, Life
from drills.package.pool import Pool, enter_own_network


@click.command()
@click.argument("suite", type=click.Choice(["bookworm", "trixie"]))
@click.argument("folder", type=click.Path(file_okay=False, resolve_path=True, path_type=Path))
def main(suite: str, folder: Path) -> None:
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    system, work = folder / suite, folder / suite / "run"
    shutil.rmtree(work, ignore_errors=True)
    work.mkdir(parents=True)
    machine.build(suite, system)
    for revision in "01":  # the second has the leader's version
        run(CHECKOUT / "scripts/package", revision, work / "packages")
    run("mke2fs", "-q", "-t", "ext4", "-d", work / "packages", work / "media", "400M")
    shutil.rmtree(work / "packages")
    enter_own_network()
    pool = Pool(work)
    life = Life(system, work, pool)
    try:
        pool.found()
        life.play()
    except AssertionError:
        if life.machine:
            print(life.sh(f"{JOURNAL} 'tidepool-*' -n 80", check=False))
        raise
    finally:
        if life.machine:
            life.machine.cut_power()
        pool.stop()
    shutil.rmtree(work)
    print("The drill passed.")


if __name__ == "__main__":
    main()
