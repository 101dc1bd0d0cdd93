"""The bundles of the images that this user has unpacked, by each image's hash.

Only their blobs are kept. The unpacked files, among which may be devices and setuid programs, live for a
moment in a folder that nobody else may enter.
"""

import os
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from tidepool.checkpoint.tree import remove_tree
from tidepool.client.cache_folder import KEEP_SECONDS, cache_folder
from tidepool.client.containers.tools import Image
from tidepool.files.blobs import BlobFolder
from tidepool.files.bundle import parse_manifest
from tidepool.files.containers import packed_root
from tidepool.files.tree import Found
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import Bundle

_DIGEST, _LOCK, _SCRATCH = "digest", "lock", "scratch"


class Cached:
    """Stands in for a `Packed`. Making one raises unless the whole bundle is there and intact."""

    def __init__(self, folder: Path) -> None:
        digest = (folder / _DIGEST).read_text(errors="replace")
        self.blob = BlobFolder(folder).get
        self.manifest = parse_manifest(digest, self.blob(digest))
        self.bundle, self.digest_without_times = Bundle(digest, self.manifest.size), digest
        self.found: list[Found] = []
        for part in self.manifest.parts:
            self.blob(part)
        os.utime(folder)


def bundle_of(image: Image, architecture: str) -> Cached:
    folder = cache_folder("containers") / f"{image.hash}-{architecture}"
    with suppress(OSError, TidepoolError):
        return Cached(folder)
    if sys.platform != "linux":  # its disks take `a` and `A` for one name, and would spoil the image unseen
        raise TidepoolError(
            Code.UNFIT_MACHINE,
            "Unpacking an image needs Linux. Submit from there, or use the pool's default container.",
        )
    try:
        with _alone_in(folder.parent) as scratch:
            with suppress(OSError, TidepoolError):
                return Cached(folder)  # which another command has made meanwhile
            _drop_unused(folder.parent)
            _fill(folder, image, scratch)
            return Cached(folder)
    except OSError as error:
        raise TidepoolError(
            Code.UNFIT_MACHINE,
            f"Cannot unpack the container in {folder.parent}: {error.strerror}. "
            "XDG_CACHE_HOME can name another folder.",
        ) from None


@contextmanager
def _alone_in(cache: Path) -> Iterator[Path]:
    """Lends an empty folder."""
    import fcntl  # not at the top, so that Windows gets as far as its refusal

    cache.mkdir(0o700, parents=True, exist_ok=True)
    with (cache / _LOCK).open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        remove_tree(scratch := cache / _SCRATCH)  # which a killed command left
        scratch.mkdir(0o700)
        try:
            yield scratch
        finally:
            remove_tree(scratch)


def _fill(folder: Path, image: Image, scratch: Path) -> None:
    began, blobs = scratch.stat().st_mtime_ns, BlobFolder(folder)
    variables = image.unpack(root := scratch / "root")
    if root.is_symlink() or not root.is_dir():
        raise TidepoolError(Code.INVALID, "The container's root is not a folder.")
    try:
        with packed_root(root, variables, began) as packed:
            for digest in (*packed.manifest.parts, packed.bundle.digest):
                blobs.put_unsynced(digest, packed.blob(digest))
        (folder / _DIGEST).write_text(packed.bundle.digest)
    except BaseException:
        remove_tree(folder)  # which may have filled the disk
        raise


def _drop_unused(cache: Path) -> None:
    for each in cache.iterdir():
        if each.is_dir() and each.stat().st_mtime < time.time() - KEEP_SECONDS:
            remove_tree(each)
