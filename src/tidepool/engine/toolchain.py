"""The tools and libraries that build the engine. If any is missing, apt fetches a set, without root."""

import os
import shlex
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from tidepool.engine import source

LINKED = ("libc6-dev", "libnet1-dev", "libnl-3-dev", "libprotobuf-c-dev", "uuid-dev")
PACKAGES = (
    *LINKED,
    "gcc",
    "make",
    "libcap-dev",
    "libprotobuf-dev",
    "protobuf-c-compiler",
    "protobuf-compiler",
)
_FORMAT = "--showformat=${Package} ${source:Package}=${source:Version} ${db:Status-Status}\n"


@dataclass(frozen=True)
class Toolchain:
    root: Path
    env: dict[str, str]
    sources: dict[str, str]  # by package, as `apt-get source` takes them


def find() -> Toolchain:
    path = os.environ.get("PATH", os.defpath)
    installed = subprocess.run(["dpkg-query", _FORMAT, "--show", *PACKAGES], capture_output=True, text=True)
    sources = _sources([line for line in installed.stdout.splitlines() if line.endswith(" installed")])
    if sources.keys() >= set(PACKAGES):
        return Toolchain(Path("/"), {"PATH": path}, sources)
    if not (root := source.cache() / f"toolchain-{source.os_release()}").exists():
        with source.new_folder(root) as new, downloaded(*PACKAGES) as packages:
            _unpack(packages, new, root)
    env = {"PATH": f"{root}/own-bin:{path}", "LD_LIBRARY_PATH": f"{root}/own-lib"}
    return Toolchain(root, env, _sources((root / "packages").read_text().splitlines()))


@contextmanager
def downloaded(*names: str) -> Iterator[list[Path]]:
    """With all that they depend on. apt keeps its state in a folder of ours."""
    with tempfile.TemporaryDirectory(dir=source.cache()) as folder:
        for name in ("lists", "archives"):
            Path(folder, name, "partial").mkdir(parents=True)
        Path(folder, "status").touch()
        apt = ["apt-get", "-y", "-oDebug::NoLocking=1", f"-oDir::Cache={folder}"]
        apt += [f"-oDir::State::Lists={folder}/lists", f"-oDir::State::status={folder}/status"]
        subprocess.run([*apt, "update"], capture_output=True)  # an archive that we do not need may fail
        source.run(*apt, "install", "--download-only", "--no-install-recommends", *names)
        yield sorted(Path(folder, "archives").glob("*.deb"))


def _unpack(packages: list[Path], new: Path, root: Path) -> None:
    for package in packages:
        source.run("dpkg-deb", "--extract", package, new)
    (new / "packages").write_text(
        "".join(source.run("dpkg-deb", _FORMAT, "--show", each) for each in packages)
    )
    for name in ("lib", "lib64"):
        if not (new / name).exists():
            (new / name).symlink_to(f"usr/{name}")
    # Its programs run with the machine's own libraries where it has them, as libc must match the loader.
    (new / "own-lib").mkdir()
    for library in new.glob("usr/lib/x86_64-linux-gnu/*.so*"):
        if not Path("/", library.relative_to(new)).exists():
            (new / "own-lib" / library.name).symlink_to(".." / library.relative_to(new))
    (new / "own-bin").mkdir()
    for name in ("ar", "as", "ld", "nm", "objcopy", "strip", "make", "protoc", "protoc-c", "protoc-gen-c"):
        (new / "own-bin" / name).symlink_to(f"../usr/bin/{name}")
    compiler = shlex.join([f"{root}/usr/bin/gcc", f"--sysroot={root}"])
    (new / "own-bin/gcc").write_text(f'#!/bin/sh\nexec {compiler} "$@"\n')
    (new / "own-bin/gcc").chmod(0o755)


def _sources(lines: list[str]) -> dict[str, str]:
    return {package: version for package, version, *_ in map(str.split, lines)}


def copy_licences(tools: Toolchain, folder: Path) -> None:
    """Of the libraries that are linked in."""
    for package in LINKED:
        if (licence := tools.root / "usr/share/doc" / package / "copyright").exists():
            shutil.copy(licence, folder / f"{package}.copyright")
    shutil.copy("/usr/share/common-licenses/LGPL-2.1", folder)
    (folder / "source-packages").write_text("".join(f"{tools.sources[package]}\n" for package in LINKED))
