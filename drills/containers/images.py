"""Builds an image in each format that `container` takes, and serves one from a registry on loopback."""

import hashlib
import json
import re
import shutil
import struct
import subprocess
import tarfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path


def oci_layout(
    folder: Path,
    layers: Sequence[bytes],
    env: Sequence[str] = (),
    architecture: str = "amd64",
    user: str = "",
) -> Path:
    """Each layer is a tar archive."""
    (blobs := folder / "blobs" / "sha256").mkdir(parents=True)

    def put(kind: str, content: bytes) -> dict[str, object]:
        (blobs / (name := hashlib.sha256(content).hexdigest())).write_bytes(content)
        return {
            "mediaType": f"application/vnd.oci.image.{kind}",
            "digest": f"sha256:{name}",
            "size": len(content),
        }

    listed = [put("layer.v1.tar", layer) for layer in layers]
    rootfs = {"type": "layers", "diff_ids": [each["digest"] for each in listed]}
    settings = {
        "architecture": architecture,
        "os": "linux",
        "config": {"Env": env, "User": user},
        "rootfs": rootfs,
    }
    config = put("config.v1+json", json.dumps(settings).encode())
    manifest = put(
        "manifest.v1+json", json.dumps({"schemaVersion": 2, "config": config, "layers": listed}).encode()
    )
    (folder / "index.json").write_text(json.dumps({"schemaVersion": 2, "manifests": [manifest]}))
    (folder / "oci-layout").write_text('{"imageLayoutVersion": "1.0.0"}')
    return folder


def archive(layout: Path, kind: str) -> Path:
    """`kind` is "oci" or "docker"."""
    _copy(layout, f"{kind}-archive:{(path := layout.with_suffix(f'.{kind}.tar'))}")
    return path


def push(layout: Path, name: str, *options: str) -> str:
    _copy(layout, name, "--dest-tls-verify=false", *options)
    return name


def _copy(layout: Path, to: str, *options: str) -> None:
    subprocess.run(["skopeo", "copy", "--quiet", *options, f"oci:{layout}", to], check=True)


def folder_of(layer: Path, folder: Path) -> Path:
    with tarfile.open(layer) as tar:
        names = b"\0".join(each.name.encode() for each in tar if not each.isdev())
    folder.mkdir()
    listed = ("--no-recursion", "--null", "--files-from=-")
    subprocess.run(["tar", "-xf", layer, "-C", folder, *listed], input=names, check=True)
    return folder


def sif(root: Path, path: Path, *options: str) -> Path:
    """With one object, its root. `options` are for mksquashfs."""
    squashed, table, start = path.with_suffix(".squashfs"), 4096, 8192
    subprocess.run(
        ["mksquashfs", root, squashed, "-quiet", "-no-progress", "-processors", "2", *options], check=True
    )
    size = squashed.stat().st_size
    partition = struct.pack(
        "<i?3I3q160x2i376s", 0x4004, True, 1, 0xF0000001, 0, start, size, size, 1, 2, b"02"
    )
    counts = (0, 1, table, len(partition), start, size)
    header = struct.pack(
        "<32s10s3s3s32x6q", b"#!/usr/bin/env run-singularity\n", b"SIF_MAGIC", b"01", b"02", *counts
    )
    with path.open("wb") as file, squashed.open("rb") as content:
        file.write((header.ljust(table, b"\0") + partition).ljust(start, b"\0"))
        shutil.copyfileobj(content, file)
    squashed.unlink()
    return path


@contextmanager
def registry(folder: Path) -> Iterator[str]:
    """Lends the start of its images' names. Its log is `folder / "log"`."""
    folder.mkdir()
    storage = {"filesystem": {"rootdirectory": str(folder)}}
    settings = {"version": "0.1", "storage": storage, "http": {"addr": "127.0.0.1:0"}}
    (folder / "settings").write_text(json.dumps(settings))
    with (folder / "log").open("w") as log:
        server = subprocess.Popen(["docker-registry", "serve", folder / "settings"], stdout=log, stderr=log)
    try:
        while not (found := re.search(r'listening on (127[\d.:]+)"', said := (folder / "log").read_text())):
            assert server.poll() is None, said
            time.sleep(0.02)
        yield f"docker://{found[1]}"
    finally:
        server.kill()
        server.wait()
