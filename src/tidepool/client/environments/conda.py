"""Chooses conda packages with rattler, and reads each as it would be installed in a job."""

import io
import json
import os
import posixpath
import re
import shlex
import tarfile
import zipfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
import zstandard

from tidepool.client.environments.layers import Member, command
from tidepool.client.environments.packages import GLIBC, Package, finished, refusing
from tidepool.client.environments.request import Request, has_builds, refusal
from tidepool.files.bundle import Entry, Kind

_OLD_PLACEHOLDER = "/opt/anaconda1anaconda2anaconda3"
_OWN_BUILDS = (
    "It names builds, which may be of another system or of Anaconda's own channel. Write it again with "
    "`conda env export --from-history`."
)
_PATHS, _LINK, _OLD_PATHS = "info/paths.json", "info/link.json", "info/has_prefix"


@refusing()
def solve(request: Request, architecture: str, earlier: list[Package], cache: Path) -> list[Package]:
    """Each after what it depends on. The `earlier` ones are kept where they still fit."""
    import rattler
    from rattler import exceptions

    alias = os.environ.get("CONDA_CHANNEL_ALIAS", "https://conda.anaconda.org")
    config, specs = rattler.ChannelConfig(f"{alias.rstrip('/')}/"), []
    for text in request.conda:
        try:
            specs.append(rattler.MatchSpec(text))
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


def site_packages(python: Package) -> str:
    usual = "lib/python{}.{}/site-packages".format(*python.version.split("."))
    return str(json.loads(python.record).get("python_site_packages_path") or usual)


def is_for_any_python(package: Package) -> bool:
    return bool(json.loads(package.record).get("noarch") == "python")


def members(file: Path, prefix: str, site: str) -> Iterator[Member]:
    """With `site`, it is a package for any Python, whose modules go there."""
    info = _info(file)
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
            if (name := posixpath.normpath(each.name)) in (_PATHS, _LINK, _OLD_PATHS)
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
