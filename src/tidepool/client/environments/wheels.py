"""Chooses wheels with uv, and reads each as it would be installed in a job."""

import io
import os
import posixpath
import re
import subprocess
import sys
import tempfile
import tomllib
import zipfile
from collections.abc import Iterable, Iterator
from configparser import ConfigParser
from contextlib import suppress
from email.message import Message
from email.parser import BytesHeaderParser
from importlib.metadata import EntryPoint
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import unquote, urlsplit

import msgspec
from packaging import tags
from packaging.requirements import InvalidRequirement, Requirement
from packaging.utils import canonicalize_name, parse_wheel_filename
from packaging.version import InvalidVersion, Version

from tidepool.client.environments.layers import MADE_AT, Layer, Member, command, made_file
from tidepool.client.environments.packages import GLIBC, Package, hash_of, local_file, refusal
from tidepool.client.environments.requirements import NO_BUILDS, Requirements
from tidepool.files.bundle import Entry, Kind
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import HOST_ARCHITECTURE

_OF_INDEXES = "UV_DEFAULT_INDEX", "UV_INDEX_URL", "UV_INDEX", "UV_EXTRA_INDEX_URL"
_NO_SOLUTION = 1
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


class Unreachable(TidepoolError):
    """uv could not read something, which says nothing of what it would have chosen."""


def solve(
    lines: list[str],
    given: Requirements,
    folder: Path,
    python: Package,
    installed: dict[str, Installed],
    earlier: list[Package],
    kept: Iterable[str],
) -> list[Package]:
    """As pip does, it leaves the `installed` and the `earlier` where they fit. The `kept` must."""
    ranked = _tags(python, HOST_ARCHITECTURE)
    with tempfile.TemporaryDirectory(prefix="tidepool-wheels-") as scratch:
        for name in installed:
            _write_stand_in(Path(scratch), name, installed, ranked[0])
        preferred = {each.name: each.version for each in earlier}
        preferred |= {name: each.version for name, each in installed.items()}
        (lock := Path(scratch, "pylock.toml")).write_bytes(_lock_of(preferred))
        (pins := Path(scratch, "conda.txt")).write_text("".join(f"{n}=={preferred[n]}\n" for n in kept))
        words = [
            *(sys.executable, "-m", "uv", "pip", "compile", "-", "--quiet", "--no-config", "--color=never"),
            *("--only-binary=:all:", "--no-python-downloads", f"--python={sys.executable}", "--refresh"),
            "--index-strategy=unsafe-best-match",  # which is what a file for pip means
            "--python-version={}".format(re.split(r"[^\d.]", python.version)[0].rstrip(".")),
            "--python-platform={}-manylinux_{}_{}".format(HOST_ARCHITECTURE, *GLIBC),
            f"--output-file={lock}",
            *(["--prerelease=allow"] * bool(given.given("--pre"))),
            *(f"--allow-insecure-host={each}" for each in given.given("--trusted-host")),
        ]
        # As flags these would hide the variables for them.
        text = "\n".join([*lines, "", f"--find-links {lock.parent.as_uri()}", f"-c {pins.as_uri()}"])
        env = {n: value for n, value in os.environ.items() if not (given.has_own_index and n in _OF_INDEXES)}
        done = subprocess.run(words, input=text.encode(), cwd=folder, env=env, capture_output=True)
        if done.returncode:
            why = done.stderr.decode(errors="replace").strip()
            advice = f"\n{NO_BUILDS}" * bool(re.search("wheel|[Bb]uild", why))
            kind = TidepoolError if done.returncode == _NO_SOLUTION else Unreachable
            raise kind(Code.INVALID, f"For Python {python.version} on Linux, uv says:\n{why}{advice}")
        chosen = tomllib.loads(lock.read_text("utf-8")).get("packages", [])
        return [
            _best_wheel(each, ranked, given, lock.parent)
            for each in chosen
            if not (
                each["name"] in installed
                and "wheels" in each
                and Version(each["version"]) == Version(installed[each["name"]].version)
            )
        ]


def settings() -> dict[str, str]:
    return {name: value for name, value in sorted(os.environ.items()) if name.startswith("UV_")}


def needs_of(installed: Installed) -> Iterator[tuple[str, Requirement]]:
    for line in installed.metadata.get_all("Requires-Dist", []):
        with suppress(InvalidRequirement):
            yield canonicalize_name((need := Requirement(str(line))).name), need


def _lock_of(versions: dict[str, str]) -> bytes:
    """uv prefers the versions that it finds in the file which it is to write."""
    packages = [{"name": name, "version": version} for name, version in versions.items()]
    return msgspec.toml.encode({"lock-version": "1.0", "created-by": "tidepool", "packages": packages})


def _write_stand_in(folder: Path, name: str, installed: dict[str, Installed], tag: tags.Tag) -> None:
    """An empty wheel, so that the solver knows a package of which the index may have none."""
    own = installed[name]
    stem = f"{name.replace('-', '_')}-{own.version}"
    lines = ["Metadata-Version: 2.1", f"Name: {name}", f"Version: {own.version}"]
    lines += (f"Provides-Extra: {each}" for each in own.metadata.get_all("Provides-Extra", []))
    for other, need in needs_of(own):  # where conda has met one in another way, it knows better
        is_met = other in installed and need.specifier.contains(installed[other].version, prereleases=True)
        lines += [f"Requires-Dist: {need}"] * ((is_met and not need.url) or "extra" in str(need.marker))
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


def _best_wheel(chosen: dict[str, Any], ranked: list[tags.Tag], given: Requirements, base: Path) -> Package:
    name, rank, fitting = chosen["name"], {tag: -number for number, tag in enumerate(ranked)}, []
    others = tuple(
        each for each in given.hashes if not each.startswith("sha256:")
    )  # which only its file shows
    for each in chosen.get("wheels") or filter(None, [chosen.get("archive")]):
        url = each.get("url") or (base / each["path"]).resolve().as_uri()
        if (file_name := unquote(posixpath.basename(urlsplit(url).path))).endswith(".whl"):
            _, version, build, offered = parse_wheel_filename(file_name)
            sha256 = hash_of(file) if (file := local_file(url)) else each.get("hashes", {}).get("sha256", "")
            is_listed = not given.hashes or f"sha256:{sha256}" in given.hashes
            hashes = () if is_listed else others if sha256 else tuple(given.hashes)
            if file_name in given.hashes_by_file:
                hashes = (given.hashes_by_file[file_name],)
            if ranks := [rank[tag] for tag in offered if tag in rank]:
                package = Package(name, str(version), url, sha256, hashes=hashes)
                fitting.append(((is_listed or bool(hashes), is_listed, max(ranks), build), package))
    if not fitting:
        raise refusal(f"{name} has no wheel for Linux and this Python. {NO_BUILDS}")
    (is_allowed, *_), best = max(fitting, key=lambda each: each[0])
    if not is_allowed:
        raise refusal(f"No wheel of {name} for Linux has one of the hashes that it lists.")
    return best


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
