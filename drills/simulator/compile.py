"""python -m drills.simulator.compile DIR: a copy of this checkout in which the simulator runs faster."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import click

CHECKOUT = Path(__file__).parents[2]
HOT = (
    "tidepool/site/**/*.py",
    "tidepool/policy/*.py",
    "tidepool/host/core/*.py",
    *(f"tidepool/broker/core/{name}.py" for name in ("changes", "jobs", "outbox", "sites")),
    "drills/simulator/*.py",
)
COLD = {
    "__init__",
    "__main__",
    "calibrate",
    "compile",
    "controller",
    "figures",
    "picture",
    "server",
    "slices",
    "sweep",
    "tables",
    "truth",
}
PICKLED = {"accounts"}


@click.command()
@click.argument("folder", type=click.Path(file_okay=False, path_type=Path))
def main(folder: Path) -> None:
    """Copy the cores and the simulator to a new FOLDER, and compile them there with mypyc."""
    if folder.exists():
        raise click.ClickException(f"{folder} exists already. Name a new folder.")
    for package in (CHECKOUT / "src/tidepool", CHECKOUT / "drills"):
        shutil.copytree(package, folder / package.name, ignore=shutil.ignore_patterns("__pycache__"))
    paths = [path for pattern in HOT for path in sorted(folder.glob(pattern)) if _can_compile(path)]
    built = subprocess.run(
        [sys.executable, "-m", "mypyc", *(path.relative_to(folder) for path in paths)],
        cwd=folder,
        env={"MYPYC_OPT_LEVEL": "2", "MYPYC_DEBUG_LEVEL": "0", **os.environ},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    shutil.rmtree(folder if built.returncode else folder / "build")
    if built.returncode:
        raise click.ClickException(f"mypyc failed. It needs gcc and Python's headers.\n{built.stdout}")


def _can_compile(path: Path) -> bool:
    """mypyc cannot compile a class of msgspec's."""
    return path.stem not in COLD | PICKLED and "(Struct" not in path.read_text()


if __name__ == "__main__":
    main()
