"""Compiles the C files. The wheel's build runs this file by itself, so it imports nothing of Tidepool."""

import os
import shlex
import subprocess
import tempfile
import zlib
from pathlib import Path

SOURCE = Path(__file__).with_name("native.c")


def library(compiler: list[str] | None = None) -> Path:
    """It is named after its source, so a checkout in which that has changed builds it again."""
    sources = b"".join(path.read_bytes() for path in sorted(SOURCE.parent.glob("*.[ch]")))
    built = SOURCE.with_name(f"native-{zlib.crc32(sources):08x}.so")
    if not built.exists():
        with tempfile.TemporaryDirectory(dir=SOURCE.parent) as folder:
            new = Path(folder, built.name)
            command = compiler or shlex.split(os.environ.get("CC", "cc"))
            units = sorted(SOURCE.parent.glob("*.c"))
            subprocess.run([*command, "-O2", "-shared", "-fPIC", "-o", new, *units], check=True)
            new.replace(built)
    return built
