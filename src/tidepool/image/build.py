"""Builds a guest image from Debian's packages, with mmdebstrap. It needs no root and no virtual machine."""

import os
import platform
import re
import shutil
import subprocess
import tempfile
from collections.abc import Sequence
from importlib.resources import files
from pathlib import Path

from tidepool.image.layout import INITRD, KERNEL, ROOT
from tidepool.model.errors import Code, TidepoolError

DEFAULT_SUITE = "bookworm"
# tiny-initramfs only stands in for the much larger tools that the kernel's package would bring.
BASE_PACKAGES = (
    *("linux-image-cloud-amd64", "tiny-initramfs", "busybox-static"),
    *("e2fsprogs", "python3", "xz-utils"),
)
NEEDS = "sudo apt install mmdebstrap squashfs-tools-ng uidmap debian-archive-keyring"
_TOOLS = ("mmdebstrap", "tar2sqfs")
_LEFT_OUT = ("doc", "info", "locale", "man")  # of /usr/share
_DEBIAN_NAME = r"\A[a-z0-9][a-z0-9+.-]+\Z"
_LOG_LINES_SHOWN = 12


def build_image(
    folder: Path, packages: Sequence[str] = (), suite: str = DEFAULT_SUITE, mirror: str | None = None
) -> None:
    """`folder` appears only once the image is whole."""
    _check(folder, [*packages, suite])
    folder.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix=".tidepool-image-", dir=folder.parent) as temporary:
        work = Path(temporary)
        (work / "finish.sh").write_bytes((files("tidepool.image") / "finish.sh").read_bytes())
        (work / "image").mkdir()
        _run(_bootstrap_command(packages, suite, mirror), work)
        _run(["sh", "-c", f"tar2sqfs --quiet --compressor lz4 --num-jobs 2 image/{ROOT} <root.tar"], work)
        (work / "image").rename(folder)


def _check(folder: Path, names: list[str]) -> None:
    if os.path.lexists(folder):
        raise TidepoolError(Code.CONFLICT, f"{folder} already exists. Name a new folder for the image.")
    for name in names:
        if not re.match(_DEBIAN_NAME, name):
            raise TidepoolError(Code.INVALID, f"{name[:80]!r} cannot name a Debian package or release.")
    if platform.machine() != "x86_64":
        raise TidepoolError(Code.UNFIT_MACHINE, "Guest images are for x86_64. Build on such a machine.")
    for tool in _TOOLS:
        if not shutil.which(tool):
            raise TidepoolError(Code.UNFIT_MACHINE, f"Building an image needs {tool}. Run `{NEEDS}`.")


def _bootstrap_command(packages: Sequence[str], suite: str, mirror: str | None) -> list[str]:
    """Hooks may run as a stranger to our folder, so files go in and out through mmdebstrap's own verbs."""
    hooks = (
        "upload finish.sh /boot/finish.sh",
        'chroot "$1" sh /boot/finish.sh',
        f"download /boot/out/kernel image/{KERNEL}",
        f"download /boot/out/initrd image/{INITRD}",
        'rm -r "$1"/boot/*',
    )
    return [
        *("mmdebstrap", "--variant=essential", f"--include={','.join([*BASE_PACKAGES, *packages])}"),
        *(f"--dpkgopt=path-exclude=/usr/share/{name}/*" for name in _LEFT_OUT),
        *("--dpkgopt=path-include=/usr/share/doc/*/copyright", "--dpkgopt=path-include=/usr/share/man/man?"),
        *(f"--customize-hook={hook}" for hook in hooks),
        *("--", suite, "root.tar", *([mirror] if mirror else [])),
    ]


def _run(command: list[str], work: Path) -> None:
    done = subprocess.run(
        command,
        cwd=work,
        env=os.environ | {"INITRD": "No"},  # tells the kernel's package to make none
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        check=False,
    )
    if done.returncode:
        ending = done.stdout.decode(errors="replace").splitlines()[-_LOG_LINES_SHOWN:]
        raise TidepoolError(
            Code.UNFIT_MACHINE,
            "\n".join(
                [
                    "The image could not be built:",
                    *ending,
                    "It needs Debian's names for the packages, a way to Debian's archive (see --mirror), "
                    f"and `{NEEDS}`. Without root it also needs your lines in /etc/subuid and /etc/subgid.",
                ]
            ),
        )
