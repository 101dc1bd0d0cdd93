"""A case is a bash script. Its lines that begin with `#: ` are TOML, with the fields of `Settings`."""

import tomllib
from pathlib import Path
from typing import NamedTuple

import msgspec

INPUTS = Path(__file__).parent / "inputs"


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    debian: tuple[str, ...] = ()  # packages that the hosts must have
    conda: tuple[str, ...] = ()  # from conda-forge, sent as `software`
    pip: tuple[str, ...] = ()  # added to that environment
    source: str = ""  # a source package of Debian, unpacked and sent as `software`
    inputs: tuple[str, ...] = ()
    cores: int = 1
    ignore: tuple[str, ...] = ()  # globs of files that differ between two runs outside too
    mask: tuple[str, ...] = ()  # regular expressions for such text, as of times, in any file


class Case(NamedTuple):
    name: str
    script: str
    settings: Settings

    @property
    def inputs(self) -> list[Path]:
        return [INPUTS / name for name in self.settings.inputs]


def read_case(path: Path) -> Case:
    lines = path.read_text().splitlines(keepends=True)
    header = "".join(line[3:] for line in lines if line.startswith("#: "))
    script = "".join(line for line in lines if not line.startswith("#: "))
    return Case(path.stem, f"set -eo pipefail\n{script}", msgspec.convert(tomllib.loads(header), Settings))
