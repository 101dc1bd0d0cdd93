"""What the formats of images share. Other people's programs pull and unpack them."""

import os
import shutil
import subprocess
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3
from msgspec import Struct

from tidepool.client.containers.room import LOOK_SECONDS, Room
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import architecture_name

_PACKAGES = {"skopeo": "skopeo", "umoci": "umoci", "unsquashfs": "squashfs-tools"}


class Image(NamedTuple):
    hash: str
    unpack: Callable[[Path], list[str]]  # makes that folder, may use its parent, and returns the variables


class Settings(Struct, rename="pascal"):
    """The `config` of an OCI image."""

    user: str | None = None
    env: list[str] | None = None


def hash_of(file: Path) -> str:
    hasher = blake3()
    with file.open("rb") as reader:
        while piece := reader.read(1 << 20):
            hasher.update(piece)
    return hasher.hexdigest()


def require(*tools: str) -> None:
    if missing := [tool for tool in tools if not shutil.which(tool)]:
        raise TidepoolError(
            Code.UNFIT_MACHINE,
            f"This kind of container needs {' and '.join(missing)} on this machine. "
            f"Run `sudo apt install {' '.join(map(_PACKAGES.__getitem__, missing))}`, "
            "or name a folder that holds the unpacked image.",
        )


def run(*words: str, room: Room | None = None, harmless: bytes | None = None) -> bytes:
    """Its output. A failure is overlooked if each line of complaint says that `harmless` thing."""
    with subprocess.Popen(
        words,
        cwd=room.folder if room else None,
        env=os.environ | ({"TMPDIR": str(room.folder)} if room else {}),
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    ) as tool:
        try:
            stdout, stderr = _output_of(tool, room) if room else tool.communicate()
        finally:
            tool.kill()
    lines = [line for line in stderr.splitlines() if line.strip()]
    complaints = [line for line in lines if not (harmless and harmless in line)]
    if tool.returncode and (complaints or not lines or tool.returncode < 0):
        why = b" ".join(complaints).decode(errors="replace")[-600:] or f"exit code {tool.returncode}"
        raise TidepoolError(Code.INVALID, f"Cannot get the container's files. {words[0]} says: {why}")
    return stdout


def _output_of(tool: "subprocess.Popen[bytes]", room: Room) -> tuple[bytes, bytes]:
    output = None
    while output is None:
        with suppress(subprocess.TimeoutExpired):
            output = tool.communicate(timeout=LOOK_SECONDS)
        room.require_some()
    return output


def require_architecture(found: str, wanted: str) -> None:
    if found and architecture_name(found) != wanted:
        raise TidepoolError(
            Code.INVALID,
            f"The container is built for {found[:40]!r}, and the job's architecture is {wanted}. "
            "Build it for that, as with `docker build --platform`.",
        )
