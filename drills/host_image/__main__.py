"""`python -m drills.host_image FOLDER [SCENE]...`, as root: plays scenes of `scenes.py`, by default all.

The first run builds the images in FOLDER. The machines can reach only the drill's own pool, and this
machine's KVM is never used.
"""

import shutil
import signal
import sys
from pathlib import Path

import click

from drills.desktop.__main__ import CHECKOUT, run
from drills.host_image.scenes import SCENES, Campus
from drills.package import machine
from drills.package.pool import Pool, enter_own_network


def build(name: str, folder: Path, package: Path) -> None:
    kind, _, suite = name.partition("-")
    if kind == "native":
        machine.build(suite or "bookworm", folder, package)
    elif name == "container" and not folder.exists():
        run("mmdebstrap", "--variant=essential", "--include=python3", "bookworm", folder)
    elif not folder.exists():
        flags = ("--format", kind, "--suite", suite or "bookworm", "--package", package)
        run(sys.executable, "-m", "tidepool", "image", "host", folder, *flags)


@click.command()
@click.argument("folder", type=click.Path(file_okay=False, resolve_path=True, path_type=Path))
@click.argument("scenes", nargs=-1, type=click.Choice(SCENES))
def main(folder: Path, scenes: tuple[str, ...]) -> None:
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that its machines end with it
    if not (folder / "package").exists():
        run(CHECKOUT / "scripts/package", "1", folder / "package")
    [package] = (folder / "package").glob("*.deb")
    for name in {name for scene in scenes or SCENES for name in SCENES[scene].needs}:
        build(name, folder / name, package)
    enter_own_network()
    for scene in scenes or SCENES:
        shutil.rmtree(work := folder / scene, ignore_errors=True)
        work.mkdir()
        pool = Pool(work)
        campus = Campus(folder, work, pool)
        try:
            pool.found()
            SCENES[scene].play(campus)
        finally:
            campus.switch_off()
            pool.stop()
        shutil.rmtree(work)
        print(f"The scene {scene} passed.")


if __name__ == "__main__":
    main()
