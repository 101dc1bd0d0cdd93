"""A package that a solver has chosen, and its download."""

import asyncio
import base64
import hashlib
import posixpath
import re
import tempfile
from collections.abc import Coroutine, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar
from urllib.parse import unquote, urlsplit
from urllib.request import url2pathname

from msgspec import Struct

from tidepool.model.errors import Code, TidepoolError

Result = TypeVar("Result")

# Debian 12 has 2.36, and Red Hat 9 has this one.
GLIBC = 2, 34


class Package(Struct, frozen=True):
    name: str
    version: str
    url: str
    sha256: str  # empty if its index has none
    record: str = ""  # conda's, in JSON. A wheel has none.
    hashes: tuple[str, ...] = ()  # as in "md5:01ab", of which its file must have one

    @property
    def is_fixed(self) -> bool:
        """Whether its address can never have another file. Those channels replace none."""
        return not local_file(self.url) and bool(re.search(r"/(conda-forge|bioconda)/", self.url))

    @property
    def has_been_rebuilt(self) -> bool:
        return bool((file := local_file(self.url)) and file.exists() and hash_of(file) != self.sha256)


def refusal(why: str) -> TidepoolError:
    return TidepoolError(Code.INVALID, why)


def local_file(url: str) -> Path | None:
    return Path(url2pathname(parts.path)) if (parts := urlsplit(url)).scheme == "file" else None


def hash_of(file: Path, kind: str = "sha256") -> str:
    with file.open("rb") as reader:
        return hashlib.file_digest(reader, kind).hexdigest()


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
def downloaded(package: Package, cache: Path | None, texts: Iterable[str]) -> Iterator[Path]:
    """`texts` may name its server with a password."""
    from rattler import Client
    from rattler.package_streaming import download_to_path

    called = f"{package.name} {package.version}".strip()
    with tempfile.TemporaryDirectory(dir=cache) as scratch:
        if not (file := local_file(package.url)):
            file, url = Path(scratch, "package"), re.sub(r"//[^/]*@", "//", package.url, count=1)
            client = Client.default_client(headers=_authorization(url, [package.url, *texts]))
            try:
                finished(download_to_path(client, url, file))
            except Exception as error:  # of several kinds, with no common base
                raise refusal(f"Cannot download {called}: {error}") from None
        if package.sha256 and hash_of(file) != package.sha256:
            raise refusal(f"The file of {called} does not have its index's hash.")
        kinds = {each.partition(":")[0] for each in package.hashes} & hashlib.algorithms_guaranteed
        if package.hashes and not any(f"{kind}:{hash_of(file, kind)}" in package.hashes for kind in kinds):
            raise refusal(f"The file of {called} does not have the hash that is listed for it.")
        yield file


def _authorization(url: str, texts: Iterable[str]) -> dict[str, str]:
    """That of the nearest address on the same server. The solvers leave passwords out of what they choose."""
    wanted, best = urlsplit(url), (-1, "")
    for scheme, user, site, path in re.findall(r"(https?)://([^/\s]+)@([^/\s]+)(\S*)", " ".join(texts)):
        if (scheme, site.lower()) == (wanted.scheme, wanted.netloc.lower()) and not user.endswith("****"):
            best = max(
                best,
                (len(posixpath.commonpath([f"/{path}", f"/{wanted.path}"])), user + ":" * (":" not in user)),
            )
    return (
        {"Authorization": f"Basic {base64.b64encode(unquote(best[1]).encode()).decode()}"} if best[1] else {}
    )
