"""python -m drills.simulator.compile DIR: a copy of this checkout in which the simulator runs faster."""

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
    *(f"tidepool/broker/core/{name}.py" for name in ("jobs/changes", "outbox", "sites")),
    "drills/simulator/*.py",
)
COLD = {
    "__init__",
    "__main__",
    "calibrate",
    "compile",
    "controller",
    "figures",
    "floors",
    "picture",
    "server",
    "sleep",
    "slices",
    "sweep",
    "tables",
    "truth",
}
PICKLED = {"accounts", "places"}
# The modules make one library, whose files setuptools would compile one after another.
BUILD = """
import os, sys
from concurrent.futures import ThreadPoolExecutor
from mypyc.build import mypycify
from setuptools import setup
from setuptools.command.build_ext import build_ext

class SideBySide(build_ext):
    def build_extensions(self):
        one = self.compiler.compile
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
            self.compiler.compile = lambda many, **k: sum(threads.map(lambda f: one([f], **k), many), [])
            super().build_extensions()

modules = mypycify(sys.argv[1:], opt_level="2", debug_level="0", multi_file=True)
setup(ext_modules=modules, cmdclass={"build_ext": SideBySide}, script_args=["build_ext", "-i"], packages=[])
"""


@click.command()
@click.argument("folder", type=click.Path(file_okay=False, path_type=Path))
@click.option(
    "--leave", multiple=True, metavar="MODULE", help="Not compiled, so that it can be edited there."
)
def main(folder: Path, leave: tuple[str, ...]) -> None:
    """Copy the cores and the simulator to a new FOLDER, and compile them there with mypyc."""
    if folder.exists():
        raise click.ClickException(f"{folder} exists already. Name a new folder.")
    for package in (CHECKOUT / "src/tidepool", CHECKOUT / "drills"):
        shutil.copytree(package, folder / package.name, ignore=shutil.ignore_patterns("__pycache__"))
    paths = [path for pattern in HOT for path in sorted(folder.glob(pattern)) if _can_compile(path)]
    names = [str(path.relative_to(folder)) for path in paths if path.stem not in leave]
    built = subprocess.run(
        [sys.executable, "-c", BUILD, *names],
        cwd=folder,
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
