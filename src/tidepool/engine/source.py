"""CRIU's unchanged source, as Debian's source package has it."""

import hashlib
import lzma
import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from platform import freedesktop_os_release

NAME = "criu_4.1.1.orig.tar.xz"
SHA256 = "f80a66cb3726bb2116266d4759ce3bcbfab7abdb6b6d430bf20dd41911717afe"
OS_RELEASE = (Path("/etc/os-release"), Path("/usr/lib/os-release"))


class NoEngine(Exception):
    """The message says why, and names the fix."""


def cache() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"), "tidepool", "engine")


@contextmanager
def new_folder(path: Path) -> Iterator[Path]:
    """It gets its name only once it is whole."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=path.parent) as parent:
        (new := Path(parent, path.name)).mkdir()
        yield new
        new.rename(path)


def run(*command: str | Path, folder: Path | None = None, env: dict[str, str] | None = None) -> str:
    done = subprocess.run(command, cwd=folder, env=env, capture_output=True, text=True, errors="replace")
    if done.returncode:
        raise NoEngine(f"{Path(command[0]).name} failed:\n{done.stderr[-3000:]}")
    return done.stdout


def archive() -> Path:
    path = cache() / NAME
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        _download(path)
    if hashlib.sha256(path.read_bytes()).hexdigest() != SHA256:
        raise NoEngine(f"{path} is not the source that Tidepool pins. Delete it.")
    return path


def _download(path: Path) -> None:
    """From this machine's own mirror of Debian, whose pool has the packages of every current release."""
    listed = run("apt-get", "indextargets", "--no-release-info", "--format", "$(RELEASE) $(REPO_URI)")
    suites = (freedesktop_os_release().get("VERSION_CODENAME"), "stable", "oldstable")
    mirrors = [mirror for suite, mirror in map(str.split, listed.splitlines()) if suite in suites]
    for mirror in dict.fromkeys(mirrors):
        with tempfile.TemporaryDirectory(dir=path.parent) as folder, suppress(NoEngine):
            new, url = Path(folder, NAME), f"{mirror}pool/main/c/criu/{NAME}"
            run("/usr/lib/apt/apt-helper", "download-file", url, new, f"SHA256:{SHA256}")
            new.replace(path)
            return
    raise NoEngine(
        f"apt could not fetch {NAME}. Copy it from Debian 13's source package criu to {path.parent}."
    )


def unpack(folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile() as plain:  # a bare system has no xz
        Path(plain.name).write_bytes(lzma.decompress(archive().read_bytes()))
        run("tar", "-xf", plain.name, "--strip-components=1", "--no-same-owner", folder=folder)


def os_release() -> str:
    """Read each time, unlike `freedesktop_os_release`, as an agent outlasts an upgrade."""
    lines = next(filter(Path.exists, OS_RELEASE)).read_text().splitlines()
    found = {name: value.strip("\"' ") for name, _, value in (line.partition("=") for line in lines)}
    return "-".join(filter(None, (found["ID"], found.get("VERSION_ID") or found.get("VERSION_CODENAME"))))


def pristine() -> Path:
    """A folder to read, never to change."""
    folder = cache() / f"source-{SHA256[:12]}"
    if not folder.exists():
        with new_folder(folder) as new:
            unpack(new)
    return folder
