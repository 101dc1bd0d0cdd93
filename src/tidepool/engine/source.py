"""CRIU's unchanged source, as Debian's source package has it."""

import hashlib
import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

NAME = "criu_4.1.1.orig.tar.xz"
SHA256 = "f80a66cb3726bb2116266d4759ce3bcbfab7abdb6b6d430bf20dd41911717afe"


class NoEngine(Exception):
    """The message says why, and names the fix."""


def cache() -> Path:
    folder = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "tidepool", "engine")
    folder.mkdir(parents=True, exist_ok=True)
    return folder


@contextmanager
def new_folder(path: Path) -> Iterator[Path]:
    """It gets its name only once it is whole."""
    path.parent.mkdir(exist_ok=True)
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
        _download(path)
    if hashlib.sha256(path.read_bytes()).hexdigest() != SHA256:
        raise NoEngine(f"{path} is not the source that Tidepool pins. Delete it.")
    return path


def _download(path: Path) -> None:
    mirrors = run("apt-get", "indextargets", "--no-release-info", "--format", "$(REPO_URI)").split()
    with tempfile.TemporaryDirectory(dir=path.parent) as folder:
        new = Path(folder, NAME)
        url = f"{next(each for each in mirrors if each.endswith('/debian/'))}pool/main/c/criu/{NAME}"
        run("/usr/lib/apt/apt-helper", "download-file", url, new, f"SHA256:{SHA256}")
        new.replace(path)


def unpack(folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    run("tar", "-xf", archive(), "--strip-components=1", "--no-same-owner", folder=folder)


def pristine() -> Path:
    """A folder to read, never to change."""
    folder = cache() / f"source-{SHA256[:12]}"
    if not folder.exists():
        with new_folder(folder) as new:
            unpack(new)
    return folder
