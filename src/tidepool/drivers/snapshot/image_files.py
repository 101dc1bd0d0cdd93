"""The agent's own files in an image. The sandbox or another host may have put a link or a pipe there."""

import os
from pathlib import Path

MOST_BYTES = 16 << 20


def read(path: Path) -> bytes:
    with open(os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK), "rb", buffering=0) as file:
        if (size := os.fstat(file.fileno()).st_size) > MOST_BYTES:
            raise ValueError(f"the file {path.name} of its image is too long")
        return os.pread(file.fileno(), size, 0)


def write(path: Path, content: bytes) -> None:
    """A failure leaves the old one."""
    with open(new := path.with_suffix(".new"), "xb") as file:
        file.write(content)
    new.replace(path)
