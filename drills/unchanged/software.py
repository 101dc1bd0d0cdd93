"""Installs what a case sends as `software`, and names what the machine lacks."""

import shutil
import subprocess
from collections.abc import Iterable
from pathlib import Path

from drills.unchanged.case import Case, Settings


def missing_packages(cases: Iterable[Case]) -> list[str]:
    listing = subprocess.check_output(["dpkg-query", "-Wf", "${db:Status-Status} ${Package}\n"], text=True)
    installed = {line.removeprefix("installed ") for line in listing.splitlines()}
    return sorted({package for case in cases for package in case.settings.debian} - installed)


def prepare(case: Case, cache: Path) -> Path | None:
    if not (case.settings.conda or case.settings.source):
        return None
    home = cache / "+".join((*case.settings.conda, *case.settings.pip, case.settings.source)).replace("=", "")
    if not (home / "ready").exists():
        shutil.rmtree(home, ignore_errors=True)
        home.mkdir(parents=True)
        (_unpack_source if case.settings.source else _create_environment)(case.settings, home / "software")
        (home / "ready").touch()
    return home / "software"


def _create_environment(settings: Settings, to: Path) -> None:
    subprocess.check_call(["micromamba", "create", "-qy", "-p", to, "-c", "conda-forge", *settings.conda])
    if settings.pip:
        subprocess.check_call([to / "bin" / "python", "-m", "pip", "install", "-q", *settings.pip])


def _unpack_source(settings: Settings, to: Path) -> None:
    """With lists of its own, so that it needs no root and changes nothing of the machine's."""
    targets = ["apt-get", "indextargets", "--format", "deb-src $(REPO_URI) $(RELEASE) main", "Origin: Debian"]
    (to.parent / "sources.list").write_bytes(b"".join(set(subprocess.check_output(targets).splitlines(True))))
    (to.parent / "lists" / "partial").mkdir(parents=True)
    places = {
        "Etc::SourceList": "sources.list",
        "Etc::SourceParts": "-",
        "State::Lists": "lists",
        "Cache": "",
    }
    apt = ["apt-get", "-qq", *(f"-oDir::{key}={to.parent / name}" for key, name in places.items())]
    subprocess.check_call([*apt, "update"])
    subprocess.check_call([*apt, "source", "--download-only", settings.source], cwd=to.parent)
    subprocess.check_output(["dpkg-source", "--extract", *to.parent.glob("*.dsc"), to])
