"""A venv with only Snakemake and the client, made from the packages of this one."""

import shutil
import subprocess
import sys
from collections.abc import Iterator
from importlib.metadata import Distribution, distribution
from importlib.util import cache_from_source
from pathlib import Path

from packaging.requirements import Requirement

OURS = ("tidepool", "snakemake_executor_plugin_tidepool")
SERVERS_ONLY = ("aiohttp", "numpy", "prometheus-client", "uvloop")


def make_venv(folder: Path, python: str = sys.executable) -> Path:
    """Returns its Python."""
    subprocess.run([python, "-m", "venv", "--without-pip", folder], check=True)
    [packages] = folder.glob("lib/python*/site-packages")
    for package in _with_requirements(["snakemake", "tidepool-cloud"]):
        files = [str(file) for file in package.files or () if ".." not in file.parts]
        for file in (*files, *(cache_from_source(each) for each in files if each.endswith(".py"))):
            if (source := Path(str(package.locate_file(file)))).exists():
                (packages / file).parent.mkdir(parents=True, exist_ok=True)
                shutil.copy2(source, packages / file)
    for name in OURS:  # as pip would install them, and not as a link to this checkout
        shutil.copytree(
            Path(__file__).parents[1] / "src" / name,
            packages / name,
            dirs_exist_ok=True,
            ignore=shutil.ignore_patterns("built"),
        )
    return folder / "bin" / "python"


def _with_requirements(names: list[str]) -> Iterator[Distribution]:
    for name in names:
        yield (package := distribution(name))
        for needed in map(Requirement, package.requires or ()):
            is_needed = not needed.marker or needed.marker.evaluate({"extra": ""})
            if is_needed and needed.name not in (*names, *SERVERS_ONLY):
                names.append(needed.name)
