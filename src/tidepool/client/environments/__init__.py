"""Makes the software that an `environment.yml` or a `requirements.txt` describes, for Linux, on any system.

Nothing of a package is run here. The reasons are in journal/environments-from-files.md.
"""

import logging
import re
import shutil
import tarfile
import time
import zipfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
import zstandard
from msgspec.structs import replace

from tidepool.client.cache_folder import KEEP_SECONDS, cache_folder
from tidepool.client.environments import activation, conda, wheels
from tidepool.client.environments.fitting import fitting
from tidepool.client.environments.layers import Environment, Layer, Member, keep, key_of, made_file, recall
from tidepool.client.environments.packages import Package, downloaded, hash_of, local_file, refusal
from tidepool.client.environments.request import read_request
from tidepool.client.environments.requirements import read_requirements
from tidepool.client.progress import Progress, ignore
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job_paths import ACTIVATE, OWN_SOFTWARE
from tidepool.model.spec import HOST_ARCHITECTURE

DOWNLOADS = 6
_POST_LINK = re.compile(rb"bin/\.(.+)-post-link\.sh")

log = logging.getLogger(__name__)


def environment_of(file: Path, progress: Progress = ignore, prefix: str = OWN_SOFTWARE) -> Environment:
    """`prefix` is where jobs will see it: as their software, or as a folder in /data."""
    try:
        return _Maker(file.absolute(), prefix, progress).make()
    except TidepoolError as error:
        code, why = error.code, error.message
    except OSError as error:
        code, why = Code.UNFIT_MACHINE, f"{error}."
    raise TidepoolError(code, f"Cannot make the environment of {str(file)!r}. {why}")


class _Maker:
    """The same request keeps its packages. When a file changes, it keeps those that still fit."""

    def __init__(self, file: Path, prefix: str, progress: Progress) -> None:
        self._file, self._prefix, self._progress = file, prefix, progress
        self._cache = cache_folder("environments")
        self._cache.mkdir(0o700, parents=True, exist_ok=True)

    def make(self) -> Environment:
        request = read_request(self._file)
        given = read_requirements(request.pip, self._file)
        self._texts = [
            *given.lines,
            *request.channels,
            *request.conda,
            conda.alias(),
            *wheels.settings().values(),
        ]
        folder = str(self._file.parent) if request.pip else ""
        solved = self._cache / key_of((request, folder, self._texts))
        # Where the file is, and else what it says, as the project may have moved.
        source = given.given("-i", "--index-url") * given.has_own_index, given.given("--pre")
        here = bytes(self._file)
        latest = [
            self._cache / key_of(key) for key in ((here, source), request, here, (here, request.channels))
        ]
        known, records = _packages_in(solved), list(map(_packages_in, latest))
        records[2] = [each for each in records[2] if each.record]  # with another source, pip starts anew
        earlier = next(filter(None, records), [])
        if any(each.has_been_rebuilt for each in known):
            known, earlier = [], known
        is_reordered = not (known or records[1] or records[3])
        packages = request.explicit or [each for each in known if each.record]
        may_differ = (not (each.is_fixed or local_file(each.url)) for each in packages)
        if not request.explicit and (not known or any(may_differ)):
            before = [each for each in known or earlier if each.record]
            packages = conda.solve(request, HOST_ARCHITECTURE, before, self._cache, is_reordered)
        python = next((each for each in packages if each.name == "python"), None)
        site = conda.site_packages(python) if python else ""
        layers = self._layers(packages, site)
        if python and request.pip:
            installed = wheels.installed_in(layers, site)
            before = [each for each in known or earlier if not each.record]
            solve = partial(wheels.solve, request.pip, given, self._file.parent, python, installed, before)
            try:
                chosen = fitting(solve, dict(zip(layers, packages, strict=True)), installed)
            except wheels.Unreachable:
                if not known:
                    raise
                log.warning("Not all of its pip packages can be looked up now. They stay as they were.")
                chosen = before
            replaced = {installed[each.name].layer for each in chosen if each.name in installed}
            layers = [_without_modules(each, site) if each in replaced else each for each in layers]
            packages, layers = packages + chosen, layers + self._layers(chosen, site)
        listed = "".join(f"# {each.name} {each.version}\n" for each in packages)
        layers.append(self._file_layer(ACTIVATE, activation.script(self._prefix, layers, request.variables)))
        layers.append(self._file_layer("conda-meta/history", listed))  # by which programs know an environment
        environment = Environment(layers, self._prefix)
        paths = [each.path for layer in layers for each in layer.entries]
        if self._prefix == OWN_SOFTWARE and (request.variables or any(map(activation.is_for_it, paths))):
            environment.bundle = replace(environment.bundle, activates=True)
        if names := [found[1].decode() for found in map(_POST_LINK.fullmatch, paths) if found]:
            log.warning("The post-link scripts of these packages are not run: %s.", ", ".join(names))
        for each in (solved, *latest):
            keep(each, msgspec.msgpack.encode(packages))
        self._drop_unused()
        return environment

    def _layers(self, packages: list[Package], site: str) -> list[Layer]:
        layers, size, threads = [], 0, ThreadPoolExecutor(DOWNLOADS)
        try:
            for layer in threads.map(partial(self._layer, site), packages):
                layers.append(layer)
                size += sum(part.size for part in layer.parts)
                self._progress(size, size * len(packages) // len(layers))
        finally:
            threads.shutdown(cancel_futures=True)
        return layers

    def _layer(self, site: str, package: Package) -> Layer:
        site = site if not package.record or conda.may_be_for_any_python(package) else ""
        if not (package.sha256 or package.hashes or package.is_fixed):  # only its file tells what it is now
            with downloaded(package, self._cache, self._texts) as file:
                package = replace(package, sha256=hash_of(file))

        def members() -> Iterator[Member]:
            with downloaded(package, self._cache, self._texts) as file:
                try:
                    yield from (
                        conda.members(file, self._prefix, site)
                        if package.record
                        else wheels.members(file, self._prefix, site, package.name)
                    )
                except (tarfile.TarError, zipfile.BadZipFile, zstandard.ZstdError, ValueError) as error:
                    raise refusal(
                        f"The file of {package.name} {package.version} is damaged: {error}."
                    ) from None

        return Layer(
            self._cache, (package.sha256 or package.url, self._prefix, site, *package.hashes), members
        )

    def _file_layer(self, path: str, text: str) -> Layer:
        return Layer(self._cache, (path, text), lambda: [made_file(path, text.encode(), 0o755)])

    def _drop_unused(self) -> None:
        """The records of what was chosen stay."""
        for each in self._cache.iterdir():
            with suppress(OSError):
                if each.is_dir() and each.stat().st_mtime < time.time() - KEEP_SECONDS:
                    shutil.rmtree(each)


def _packages_in(file: Path) -> list[Package]:
    return msgspec.msgpack.decode(kept, type=list[Package]) if (kept := recall(file)) else []


def _without_modules(layer: Layer, site: str) -> Layer:
    """As pip removes a conda package's modules before it installs another version."""
    return layer.without({each.path for each in layer.entries if each.path.startswith(f"{site}/".encode())})
