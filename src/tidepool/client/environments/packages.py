"""A package that a solver has chosen, and its download."""

import asyncio
import hashlib
import tempfile
from collections.abc import Coroutine, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit
from urllib.request import url2pathname

from msgspec import Struct

from tidepool.client.environments.request import refusal

Result = TypeVar("Result")

# Debian 12 has 2.36, and Red Hat 9 has this one.
GLIBC = 2, 34


class Package(Struct, frozen=True):
    name: str
    version: str
    url: str
    sha256: str  # empty if its index has none
    record: str = ""  # conda's, in JSON. A wheel has none.


def local_file(url: str) -> Path | None:
    return Path(url2pathname(parts.path)) if (parts := urlsplit(url)).scheme == "file" else None


def hash_of(file: Path) -> str:
    with file.open("rb") as reader:
        return hashlib.file_digest(reader, "sha256").hexdigest()


def finished(work: Coroutine[None, None, Result]) -> Result:
    """In a thread of its own, since the caller's may have an event loop, as in a notebook."""
    with ThreadPoolExecutor(1) as thread:
        return thread.submit(asyncio.run, work).result()


@contextmanager
def refusing() -> Iterator[None]:
    try:
        yield
    except Exception as error:
        if type(error).__module__ not in ("exceptions", "rattler.exceptions"):  # which have no common base
            raise
        raise refusal(str(error).strip()) from None


@contextmanager
def downloaded(package: Package, cache: Path) -> Iterator[Path]:
    from rattler import Client
    from rattler.package_streaming import download_to_path

    with tempfile.TemporaryDirectory(dir=cache) as scratch:
        if not (file := local_file(package.url)):
            file = Path(scratch, "package")
            try:
                finished(download_to_path(Client.default_client(), package.url, file))
            except Exception as error:  # of several kinds, with no common base
                raise refusal(f"Cannot download {package.name} {package.version}: {error}") from None
        if package.sha256 and hash_of(file) != package.sha256:
            raise refusal(f"The file of {package.name} {package.version} does not have its index's hash.")
        yield file
