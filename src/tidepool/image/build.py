"""Builds an image from Debian's packages, with mmdebstrap. It needs no root and no virtual machine."""

import os
import platform
import re
import shutil
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from tidepool.image.layout import ROOT
from tidepool.model.errors import Code, TidepoolError

OWN_FILES = Path(__file__).parent
DEFAULT_SUITE = "bookworm"
# tiny-initramfs only stands in for the much larger tools that the kernel's package would bring.
BASE_PACKAGES = (
    *("linux-image-cloud-amd64", "tiny-initramfs", "busybox-static"),
    *("e2fsprogs", "python3", "xz-utils"),
)
NEEDS = "sudo apt install mmdebstrap squashfs-tools-ng uidmap debian-archive-keyring"
_PACKAGE_OF = {"qemu-img": "qemu-utils", "qemu-io": "qemu-utils", "sfdisk": "fdisk"}
_LEFT_OUT = ("doc", "info", "locale", "man")  # of /usr/share
_DEBIAN_NAME = r"\A[a-z0-9][a-z0-9+.-]+\Z"
_LOG_LINES_SHOWN = 12


def build_image(
    folder: Path, packages: Sequence[str] = (), suite: str = DEFAULT_SUITE, mirror: str | None = None
) -> None:
    with staged(folder) as work:
        bootstrap(work, [*BASE_PACKAGES, *packages], suite, mirror, "finish.sh", "lz4")


@contextmanager
def staged(folder: Path, more_tools: Sequence[str] = ()) -> Iterator[Path]:
    """A place to work, whose `image` becomes `folder` only once it is whole."""
    if os.path.lexists(folder):
        raise TidepoolError(Code.CONFLICT, f"{folder} already exists. Name a new folder for the image.")
    if platform.machine() != "x86_64":
        raise TidepoolError(Code.UNFIT_MACHINE, "Images are for x86_64. Build on such a machine.")
    require_tools("mmdebstrap", "tar2sqfs", *more_tools)
    folder.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix=".tidepool-image-", dir=folder.parent) as temporary:
        (work := Path(temporary).absolute()).joinpath("image").mkdir()
        yield work
        (work / "image").rename(folder)


def require_tools(*tools: str) -> None:
    for tool in tools:
        if not shutil.which(tool, path=_path()):
            needs = f"sudo apt install {_PACKAGE_OF[tool]}" if tool in _PACKAGE_OF else NEEDS
            raise TidepoolError(Code.UNFIT_MACHINE, f"Building an image needs {tool}. Run `{needs}`.")


def bootstrap(
    work: Path, packages: Sequence[str], suite: str, mirror: str | None, finish: str, compressor: str
) -> None:
    """Makes a system in which the script `finish` has run, and puts it into `image` with its /boot/out.

    The script finds our files, and any in `work/given`, in /boot.
    """
    for name in (*packages, suite):
        if not re.match(_DEBIAN_NAME, name):
            raise TidepoolError(Code.INVALID, f"{name[:80]!r} cannot name a Debian package or release.")
    shutil.copytree(OWN_FILES, work / "given", dirs_exist_ok=True, ignore=shutil.ignore_patterns("*.py*"))
    # Hooks may run as a stranger to our folder, so files go in and out through mmdebstrap's own verbs.
    hooks = ("sync-in given /boot", f'chroot "$1" sh /boot/{finish}', "sync-out /boot/out image")
    command = [
        *("mmdebstrap", "--variant=essential", f"--include={','.join(packages)}"),
        *(f"--dpkgopt=path-exclude=/usr/share/{name}/*" for name in _LEFT_OUT),
        *("--dpkgopt=path-include=/usr/share/doc/*/copyright", "--dpkgopt=path-include=/usr/share/man/man?"),
        *(f"--customize-hook={hook}" for hook in (*hooks, 'rm -r "$1"/boot/*')),
        *("--", suite, "root.tar", *([mirror] if mirror else [])),
    ]
    advice = (
        "It needs Debian's names for the packages, a way to Debian's archive (see --mirror), "
        f"and `{NEEDS}`. Without root it also needs your lines in /etc/subuid and /etc/subgid."
    )
    run(command, work, advice)
    run(["sh", "-c", f"tar2sqfs --quiet --compressor {compressor} --num-jobs 2 image/{ROOT} <root.tar"], work)
    (work / "root.tar").unlink()


def run(command: Sequence[str | Path], work: Path, advice: str = "", given: str = "") -> None:
    done = subprocess.run(
        command,
        cwd=work,
        env=os.environ | {"PATH": _path(), "INITRD": "No"},  # which tells the kernel's package to make none
        input=given.encode(),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        check=False,
    )
    if done.returncode:
        ending = done.stdout.decode(errors="replace").splitlines()[-_LOG_LINES_SHOWN:]
        lines = ["The image could not be built:", *ending, advice]
        raise TidepoolError(Code.UNFIT_MACHINE, "\n".join(lines).strip())


def _path() -> str:
    """Debian keeps sfdisk off an ordinary user's."""
    return f"{os.environ.get('PATH', os.defpath)}:/usr/sbin"
