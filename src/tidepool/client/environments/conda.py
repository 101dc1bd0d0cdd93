"""Chooses conda packages with rattler, and reads each as it would be installed in a job."""

import io
import json
import os
import posixpath
import re
import shlex
import tarfile
import zipfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
import zstandard

from tidepool.client.environments.layers import Member, command
from tidepool.client.environments.packages import GLIBC, Package, finished, refusal, refusing
from tidepool.client.environments.request import FORGE, Request, has_builds
from tidepool.files.bundle import Entry, Kind

_OLD_PLACEHOLDER = "/opt/anaconda1anaconda2anaconda3"
_OWN_BUILDS = (
    "It names builds, which may be of another system or of Anaconda's own channel. Write it again with "
    "`conda env export --from-history`."
)
_PATHS, _LINK, _OLD_PATHS, _INDEX = "info/paths.json", "info/link.json", "info/has_prefix", "info/index.json"
_ANACONDA = "https://conda.anaconda.org/"


def alias() -> str:
    return os.environ.get("CONDA_CHANNEL_ALIAS", _ANACONDA).rstrip("/") + "/"


@refusing()
def solve(
    request: Request, architecture: str, earlier: list[Package], cache: Path, is_reordered: bool
) -> list[Package]:
    """Each after what it depends on. The `earlier` ones are kept where they still fit.

    If the list of channels `is_reordered`, those that a channel before their own now has are not.
    """
    import rattler
    from rattler import exceptions

    config, specs = rattler.ChannelConfig(alias()), []
    for text in request.conda:
        try:
            if (spec := rattler.MatchSpec(text)).channel and "://" not in text:  # it knows of no mirror
                name = spec.channel.base_url.removeprefix(_ANACONDA).rstrip("/")
                url = rattler.Channel(FORGE if name == "defaults" else name, config).base_url
                named = spec.to_canonical_string().replace(f'channel="{name}"', f'channel="{url}"')
                spec = rattler.MatchSpec(named)
            specs.append(spec)
        except exceptions.InvalidMatchSpecError as error:
            raise refusal(f"{text[:200]!r} names no conda package: {error}.") from None
    names = [*request.channels, *(spec.channel.base_url for spec in specs if spec.channel)]
    channels = {each.base_url: each for each in (rattler.Channel(name, config) for name in names)}
    system = {"__unix": "0", "__linux": "5.10", "__glibc": "{}.{}".format(*GLIBC), "__archspec": "1"}
    virtual = [
        rattler.GenericVirtualPackage(
            rattler.PackageName(name),
            rattler.Version(version),
            rattler.BuildString(architecture if name == "__archspec" else "0"),
        )
        for name, version in system.items()
    ]
    subdir = rattler.Subdir(f"linux-{'64' if architecture == 'x86_64' else architecture}")
    platforms = [subdir, rattler.Subdir("noarch")]

    async def choose() -> list[rattler.RepoDataRecord]:
        gateway, urls = rattler.Gateway(cache / "channels"), {each.url for each in earlier}
        sources, kept = list(channels.values()), [each.name for each in earlier]
        known = await gateway.query(sources, platforms, kept, recursive=False) if kept else []
        locked = [record for records in known for record in records if record.url in urls]
        if is_reordered:
            ranks = {each.url: _rank(each.url, channels) for records in known for each in records}
            offered = {(each.name.normalized, ranks[each.url]) for records in known for each in records}
            locked = [
                it
                for it in locked
                if offered.isdisjoint((it.name.normalized, n) for n in range(ranks[it.url]))
            ]

        async def by(priority: rattler.ChannelPriority) -> list[rattler.RepoDataRecord]:
            records: list[rattler.RepoDataRecord] = await rattler.solve(
                sources,
                specs,
                gateway,
                platforms,
                locked,
                virtual_packages=virtual,
                channel_priority=priority,
            )
            return records

        if len(sources) > 1:  # as conda does, it takes a package from a later channel only if it must
            with suppress(exceptions.SolverError):
                return await by(rattler.ChannelPriority.Strict)
        return await by(rattler.ChannelPriority.Disabled)

    try:
        records = sorted(finished(choose()), key=lambda each: each.name.normalized)
    except exceptions.SolverError as error:
        raise refusal(str(error).strip() + f"\n{_OWN_BUILDS}" * has_builds(request)) from None
    chosen = {
        each.name.normalized: Package(
            each.name.normalized, str(each.version), each.url, (each.sha256 or b"").hex(), each.to_json()
        )
        for each in records
    }
    return [chosen[each.name.normalized] for each in rattler.PackageRecord.sort_topologically(list(records))]


def _rank(url: str, channels: Iterable[str]) -> int:
    return next((at for at, each in enumerate(channels) if url.rsplit("/", 2)[0] == each.rstrip("/")), 0)


def site_packages(python: Package) -> str:
    is_free_threaded = bool(re.search(r"_cp\d+t\.", python.url))
    usual = "lib/python{1}.{2}{0}/site-packages".format("t" * is_free_threaded, *python.version.split("."))
    return str(json.loads(python.record).get("python_site_packages_path") or usual)


def may_be_for_any_python(package: Package) -> bool:
    record = json.loads(package.record)
    return bool(record.get("noarch") == "python" if record else "/noarch/" in package.url)


def forbids(package: Package, other: Package, version: str) -> bool:
    """Whether it depends on that other, and not in that version."""
    import rattler

    needs = (rattler.MatchSpec(each) for each in json.loads(package.record).get("depends", ()))
    limits = (str(each.version) for each in needs if each.version and str(each).split()[0] == other.name)
    return not all(rattler.VersionSpec(each).matches(rattler.Version(version)) for each in limits)


def members(file: Path, prefix: str, site: str) -> Iterator[Member]:
    """The modules of a package for any Python go to `site`."""
    info = _info(file)
    if _INDEX in info and json.loads(info[_INDEX]).get("noarch") != "python":
        site = ""
    placeholders = _placeholders(info)

    def placed(name: str) -> bytes:
        top, slash, rest = posixpath.normpath(name).partition("/")
        top = {"site-packages": site, "python-scripts": "bin"}.get(top, top) if site else top
        return (top + slash + rest).encode(errors="surrogateescape")

    for point in json.loads(info.get(_LINK, "{}")).get("noarch", {}).get("entry_points", ()) if site else ():
        yield command(prefix, *re.split(r"\s*[=:]\s*", point.partition("[")[0].strip()))
    with _archive(file, "pkg") as archive:
        for each in archive:
            if (name := posixpath.normpath(each.name)).partition("/")[0] in (".", "info"):
                continue
            mode = 0o755 if each.mode & 0o100 else 0o644
            entry = Entry(placed(name), Kind.FILE, mode, int(each.mtime) * 10**9)  # as each .pyc expects it
            if each.isreg() and (reader := archive.extractfile(each)):
                if name in placeholders:
                    reader = io.BytesIO(_relocated(reader.read(), prefix.encode(), *placeholders[name]))
                yield Member(entry, reader)
            elif each.isdir():
                yield Member(msgspec.structs.replace(entry, kind=Kind.DIRECTORY))
            elif each.issym():
                target = each.linkname.encode(errors="surrogateescape")
                yield Member(msgspec.structs.replace(entry, kind=Kind.SYMLINK, mode=0o777, target=target))
            elif each.islnk():
                yield Member(
                    msgspec.structs.replace(entry, kind=Kind.HARD_LINK, target=placed(each.linkname))
                )


@contextmanager
def _archive(file: Path, half: str) -> Iterator[tarfile.TarFile]:
    with file.open("rb") as reader:
        is_old = reader.read(3) == b"BZh"
    if is_old:
        with tarfile.open(file, "r:bz2", encoding="utf-8") as archive:
            yield archive
        return
    with zipfile.ZipFile(file) as outer:
        (name,) = (each for each in outer.namelist() if each.startswith(f"{half}-"))
        with (
            zstandard.ZstdDecompressor(max_window_size=1 << 31).stream_reader(outer.open(name)) as stream,
            tarfile.open(fileobj=stream, mode="r|", bufsize=64 << 10, encoding="utf-8") as archive,
        ):
            yield archive


def _info(file: Path) -> dict[str, str]:
    with _archive(file, "info") as archive:
        return {
            name: reader.read().decode(errors="surrogateescape")
            for each in archive
            if (name := posixpath.normpath(each.name)) in (_PATHS, _LINK, _OLD_PATHS, _INDEX)
            and (reader := archive.extractfile(each))
        }


def _placeholders(info: dict[str, str]) -> dict[str, tuple[str, str]]:
    """The files that name the folder which the package was built in, with that name and their kind."""
    if _PATHS in info:
        paths = (each for each in json.loads(info[_PATHS])["paths"] if each.get("prefix_placeholder"))
        return {each["_path"]: (each["prefix_placeholder"], each.get("file_mode", "text")) for each in paths}
    lines = filter(None, map(shlex.split, info.get(_OLD_PATHS, "").splitlines()))
    return {each[-1]: (each[0], each[1]) if each[1:] else (_OLD_PLACEHOLDER, "text") for each in lines}


def _relocated(content: bytes, new: bytes, placeholder: str, kind: str) -> bytes:
    """In a program, each string that names it keeps its length, so that nothing else moves."""
    old = placeholder.encode()
    if kind == "text":
        return content.replace(old, new)
    if len(new) > len(old):
        raise refusal(f"A package was built for a folder whose name is shorter than {new.decode()}.")
    strings = re.compile(re.escape(old) + rb"[^\0]*(?=\0)")
    return strings.sub(lambda found: found[0].replace(old, new).ljust(len(found[0]), b"\0"), content)
