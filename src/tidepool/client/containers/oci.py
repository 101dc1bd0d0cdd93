"""Images made of layers. Skopeo fetches and verifies them, and umoci lays one on another."""

import hashlib
import io
import os
import re
import tarfile
import zlib
from contextlib import suppress
from functools import partial
from itertools import islice
from lzma import LZMAError
from pathlib import Path
from typing import IO, Any

import msgspec
from msgspec import Struct

from tidepool.client.containers import tools
from tidepool.client.containers.room import MOST_FILES, Room
from tidepool.client.containers.tools import Image, Settings
from tidepool.model.errors import Code, TidepoolError

LAYOUT, INDEX = "oci-layout", "index.json"
MOST_HEADER_BYTES = 32 << 10
_DAMAGE = (tarfile.TarError, ValueError, EOFError, zlib.error, LZMAError)
_GO_NAMES = {"x86_64": "amd64", "aarch64": "arm64"}
_ON_THIS_MACHINE = re.compile(r"docker://(localhost|127(\.\d+){3})(:\d+)?/")
_TAG_AND_DIGEST = re.compile(r"(:[^:/@]+)?(@[^/]+)?$")


class _Configuration(Struct):
    architecture: str = ""
    config: Settings | None = None


class _Rationed:
    """An archive, while one member's headers are read."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file, self.tell = file, file.tell
        self._end = file.tell() + MOST_HEADER_BYTES

    def read(self, size: int) -> bytes:
        if not 0 <= size <= self._end - self.tell():
            raise tarfile.ReadError("a header is too long")
        return self._file.read(size)


class _Member(tarfile.TarInfo):
    """`tarfile` reads extended headers into memory, and a small archive can have gigabytes of them."""

    def _proc_member(self, tar: Any) -> Any:
        whole, tar.fileobj = tar.fileobj, _Rationed(tar.fileobj)
        tar.members.clear()
        tar.pax_headers.clear()
        try:
            return super()._proc_member(tar)  # type: ignore[misc]
        finally:
            tar.fileobj = whole


def transport_of(archive: Path) -> str | None:
    """What skopeo calls such a file, if it is an image."""
    with suppress(*_DAMAGE), tarfile.open(archive, tarinfo=_Member) as tar:
        for member in islice(iter(tar.next, None), MOST_FILES):
            if transport := {"manifest.json": "docker-archive", LAYOUT: "oci-archive"}.get(
                member.name.removeprefix("./")
            ):
                return transport
    return None


def on_disk(transport: str, path: Path, hash: str, architecture: str) -> Image:
    def unpack(root: Path) -> list[str]:
        _present(path, root.with_name("source"))
        return _unpack([f"{transport}:source"], architecture, root)

    return Image(hash, unpack)


def _present(path: Path, source: Path) -> None:
    """Skopeo would cut a path at a colon, and 1.9 fails on an archive that is compressed."""
    if path.is_file():
        try:
            with tarfile.open(path, tarinfo=_Member) as tar:
                if tar.fileobj and not isinstance(tar.fileobj, io.BufferedReader):
                    tar.fileobj.seek(0)
                    room = Room(source.parent)
                    with source.open("wb") as plain:
                        while plain.write(tar.fileobj.read(1 << 20)):
                            room.require_some()
                    return
        except _DAMAGE as error:
            raise TidepoolError(Code.INVALID, f"The container {str(path)!r} is damaged: {error}.") from None
    source.symlink_to(path)


def in_registry(name: str, architecture: str) -> Image:
    """What the name means now. As for Docker, a registry on this very machine needs no TLS."""
    tools.require("skopeo", "umoci")
    plain = ["tls-verify=false"] if _ON_THIS_MACHINE.match(name) else []
    repository = _TAG_AND_DIGEST.sub("", name, count=1)
    if pinned := re.search(r"@sha256:([0-9a-f]{64})$", name):
        hash = pinned[1]
    else:
        manifest = tools.run("skopeo", "inspect", "--raw", *(f"--{each}" for each in plain), name)
        hash = hashlib.sha256(manifest).hexdigest()
    source = [*(f"--src-{each}" for each in plain), f"{repository}@sha256:{hash}"]
    return Image(hash, partial(_unpack, source, architecture))


def _unpack(source: list[str], architecture: str, root: Path) -> list[str]:
    tools.require("skopeo", "umoci")
    run = partial(tools.run, room=Room(root.parent))
    platform = ("--override-os=linux", f"--override-arch={_GO_NAMES.get(architecture, architecture)}")
    options = ("--quiet", "--remove-signatures", "--dest-compress-format=gzip", "--dest-compress-level=1")
    run("skopeo", f"--tmpdir={root.parent}", *platform, "copy", *options, *source, "oci:layers:image")
    try:
        described = msgspec.json.decode(
            run("skopeo", "inspect", "--config", "oci:layers:image"), type=_Configuration
        )
    except msgspec.DecodeError as error:
        raise TidepoolError(Code.INVALID, f"The container's configuration is damaged: {error}.") from None
    tools.require_architecture(described.architecture, architecture)
    run("umoci", "--log=error", "raw", "unpack", "--rootless", "--image=layers:image", root.name)
    settings = described.config or Settings()
    return [*_home_of(settings.user or "", root), *(settings.env or ())]  # the later one wins


def _home_of(user: str, root: Path) -> list[str]:
    """As Docker sets it for an image that names a user, whose settings and packages may lie there."""
    name, file = user.partition(":")[0], root / "etc/passwd"
    if name in ("", "0", "root") or os.path.realpath(file) != f"{root.resolve()}/etc/passwd":
        return []
    lines = file.read_text(errors="replace") if os.path.isfile(file) and os.access(file, os.R_OK) else ""
    rows = (line.split(":") for line in lines.splitlines())
    return [f"HOME={row[5]}" for row in rows if len(row) > 5 and name in (row[0], row[2])][:1]
