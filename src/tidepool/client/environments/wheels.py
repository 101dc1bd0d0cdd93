"""Chooses wheels with uv, and reads each as it would be installed in a job."""

import io
import posixpath
import re
import subprocess
import sys
import tempfile
import tomllib
import zipfile
from collections.abc import Iterator
from configparser import ConfigParser
from email.message import Message
from email.parser import BytesHeaderParser
from importlib.metadata import EntryPoint
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import unquote, urlsplit

import msgspec
from packaging import tags
from packaging.utils import canonicalize_name, parse_wheel_filename
from packaging.version import InvalidVersion, Version

from tidepool.client.environments.layers import MADE_AT, Layer, Member, command, made_file
from tidepool.client.environments.packages import GLIBC, Package, hash_of, local_file
from tidepool.client.environments.request import NO_BUILDS, Request, refusal
from tidepool.files.bundle import Entry, Kind

_OLD_PLATFORMS = {17: "manylinux2014", 12: "manylinux2010", 5: "manylinux1"}


class Installed(NamedTuple):
    """A Python package that came from conda."""

    version: str
    metadata: Message
    layer: Layer


def installed_in(layers: list[Layer], site: str) -> dict[str, Installed]:
    pattern = re.escape(site) + r"/[^/]+\.(dist-info/METADATA|egg-info(/PKG-INFO)?)"
    found: dict[str, Installed] = {}
    for layer in layers:
        for _, reader in layer.files(re.compile(pattern.encode()).fullmatch):
            metadata = BytesHeaderParser().parsebytes(reader.read() if reader else b"")
            try:
                version = str(Version(str(metadata["Version"])))
            except InvalidVersion:
                continue
            found[canonicalize_name(str(metadata["Name"]))] = Installed(version, metadata, layer)
    return found


def solve(
    request: Request,
    folder: Path,
    architecture: str,
    python: Package,
    installed: dict[str, Installed],
    earlier: list[Package],
) -> list[Package]:
    """As pip does, it leaves what is `installed` if that fits. So it does with the `earlier` ones."""
    ranked = _tags(python, architecture)
    with tempfile.TemporaryDirectory(prefix="tidepool-wheels-") as scratch:
        for name, each in installed.items():
            _write_stand_in(Path(scratch), name, each, ranked[0])
        preferred = {each.name: each.version for each in earlier}
        preferred |= {name: each.version for name, each in installed.items()}
        (lock := Path(scratch, "pylock.toml")).write_bytes(_lock_of(preferred))
        words = [
            *(sys.executable, "-m", "uv", "pip", "compile", "-", "--quiet", "--no-config", "--color=never"),
            *("--only-binary=:all:", "--no-python-downloads", f"--python={sys.executable}"),
            "--index-strategy=unsafe-best-match",  # which is what a file for pip means
            "--python-version={}".format(re.split(r"[^\d.]", python.version)[0].rstrip(".")),
            "--python-platform={}-manylinux_{}_{}".format(architecture, *GLIBC),
            f"--output-file={lock}",
        ]
        lines = [
            *request.pip,
            f"--find-links {lock.parent.as_uri()}",
        ]  # as a flag it would hide UV_FIND_LINKS
        done = subprocess.run(words, input="\n".join(lines).encode(), cwd=folder, capture_output=True)
        if done.returncode:
            why = done.stderr.decode(errors="replace").strip()
            advice = f"\n{NO_BUILDS}" * bool(re.search("wheel|[Bb]uild", why))
            raise refusal(f"For Python {python.version} on Linux, uv says:\n{why}{advice}")
        chosen = tomllib.loads(lock.read_text("utf-8")).get("packages", [])
        return [
            _best_wheel(each, ranked, request.hashes, lock.parent)
            for each in chosen
            if not (
                each["name"] in installed
                and "wheels" in each
                and Version(each["version"]) == Version(installed[each["name"]].version)
            )
        ]


def _lock_of(versions: dict[str, str]) -> bytes:
    """uv prefers the versions that it finds in the file which it is to write."""
    packages = [{"name": name, "version": version} for name, version in versions.items()]
    return msgspec.toml.encode({"lock-version": "1.0", "created-by": "tidepool", "packages": packages})


def _write_stand_in(folder: Path, name: str, installed: Installed, tag: tags.Tag) -> None:
    """An empty wheel, so that the solver knows a package of which the index may have none."""
    stem = f"{name.replace('-', '_')}-{installed.version}"
    lines = ["Metadata-Version: 2.1", f"Name: {name}", f"Version: {installed.version}"]
    for key in ("Provides-Extra", "Requires-Dist"):  # conda has seen to all but the extras
        lines += (
            f"{key}: {each}"
            for each in installed.metadata.get_all(key, [])
            if "extra" in f"{key}{each}".lower()
        )
    with zipfile.ZipFile(folder / f"{stem}-999-{tag}.whl", "w") as wheel:
        wheel.writestr(f"{stem}.dist-info/METADATA", "\n".join(lines) + "\n")


def _tags(python: Package, architecture: str) -> list[tags.Tag]:
    """Those that the hosts can run, the best first."""
    version, platforms = tuple(map(int, python.version.split(".")[:2])), []
    for minor in range(GLIBC[1], 4, -1):
        names = filter(None, (f"manylinux_2_{minor}", _OLD_PLATFORMS.get(minor)))
        platforms += [f"{name}_{architecture}" for name in names]
    platforms.append(f"linux_{architecture}")
    name = "cp{}{}".format(*version)
    abi = name + "m" * (version < (3, 8)) + "t" * (f"_{name}t" in python.url)
    return [*tags.cpython_tags(version, [abi], platforms), *tags.compatible_tags(version, name, platforms)]


def _best_wheel(chosen: dict[str, Any], ranked: list[tags.Tag], hashes: list[str], base: Path) -> Package:
    name, rank, fitting = chosen["name"], {tag: -number for number, tag in enumerate(ranked)}, []
    for each in chosen.get("wheels") or filter(None, [chosen.get("archive")]):
        url = each.get("url") or (base / each["path"]).resolve().as_uri()
        if (file_name := unquote(posixpath.basename(urlsplit(url).path))).endswith(".whl"):
            _, version, build, offered = parse_wheel_filename(file_name)
            sha256 = hash_of(file) if (file := local_file(url)) else each.get("hashes", {}).get("sha256", "")
            if ranks := [rank[tag] for tag in offered if tag in rank]:
                fitting.append(((max(ranks), build), Package(name, str(version), url, sha256)))
    if not fitting:
        raise refusal(f"{name} has no wheel for Linux and this Python. {NO_BUILDS}")
    if not (allowed := [each for each in fitting if not hashes or each[1].sha256 in hashes]):
        raise refusal(f"No wheel of {name} for Linux has one of the hashes that it lists.")
    return max(allowed, key=lambda each: each[0])[1]


def members(file: Path, prefix: str, site: str, name: str) -> Iterator[Member]:
    headers = f"include/{site.split('/')[1]}/{name}"
    schemes = {"purelib": site, "platlib": site, "scripts": "bin", "headers": headers, "data": "."}
    with zipfile.ZipFile(file) as wheel:
        for each in (each for each in wheel.infolist() if not each.is_dir()):
            top, _, rest = each.filename.partition("/")
            folder, path = site, each.filename
            if top.endswith(".data") and rest.partition("/")[0] in schemes:
                scheme, _, path = rest.partition("/")
                folder = schemes[scheme]
            path = posixpath.normpath(f"{folder}/{path}")
            if top.endswith(".dist-info") and rest == "entry_points.txt":
                yield from _commands(prefix, wheel.read(each).decode())
            if folder == "bin":
                python = f"#!{prefix}/bin/python".encode()
                yield made_file(path, re.sub(rb"\A#!python\S*\r?", python, wheel.read(each)), 0o755)
                continue
            with wheel.open(each) as reader:
                mode = 0o755 if each.external_attr >> 16 & 0o111 else 0o644
                yield Member(Entry(path.encode(), Kind.FILE, mode, MADE_AT), reader)


def _commands(prefix: str, listed: str) -> Iterator[Member]:
    parser = ConfigParser(delimiters="=", interpolation=None, strict=False)
    parser.optionxform = str  # type: ignore[assignment, method-assign]
    parser.read_file(map(str.strip, io.StringIO(listed)))
    for group in filter(parser.has_section, ("console_scripts", "gui_scripts")):
        for point in (EntryPoint(name, value, group) for name, value in parser[group].items()):
            yield command(prefix, point.name, point.module, point.attr)
