"""Turns whatever `container` names into a bundle, and unpacks each image only once."""

import os
import stat
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from tidepool.client.containers import cache, oci, sif
from tidepool.client.containers.tools import Image, hash_of
from tidepool.files.containers import packed_root
from tidepool.files.pack import Packed
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import REGISTRY_PREFIX

_KINDS = f"a SIF file, an OCI or Docker archive, an unpacked folder, or {REGISTRY_PREFIX}NAME"


@contextmanager
def packed_container(name: Path | str, architecture: str) -> Iterator[Packed | cache.Cached]:
    try:
        image = _image(str(name), architecture)
    except OSError as error:
        raise TidepoolError(
            Code.INVALID, f"Cannot read the container {str(name)!r}: {error.strerror}. Name {_KINDS}."
        ) from None
    if image:
        yield cache.bundle_of(image, architecture)
    else:
        with packed_root(Path(name).resolve()) as packed:
            yield packed


def fetched_container(digest: str, download: Callable[[Path], Path], architecture: str) -> cache.Cached:
    """Unpacks here a file that the pool has fetched, since a broker runs no tool on a user's image."""

    def unpack(root: Path) -> list[str]:
        path = download(root.with_name("fetched"))
        if not (sif.is_sif(path) or oci.transport_of(path)):
            raise TidepoolError(Code.INVALID, "The container's address holds no SIF file or image archive.")
        image = _image(str(path), architecture)
        assert image
        return image.unpack(root)

    return cache.bundle_of(Image(digest, unpack), architecture)


def _image(name: str, architecture: str) -> Image | None:
    """None for a folder that is the root itself."""
    if name.startswith(REGISTRY_PREFIX):
        return oci.in_registry(name, architecture)
    mode, path = os.stat(name).st_mode, Path(name).absolute()
    if stat.S_ISDIR(mode):
        is_layout = (path / oci.LAYOUT).is_file() and (path / oci.INDEX).is_file()
        return oci.on_disk("oci", path, hash_of(path / oci.INDEX), architecture) if is_layout else None
    if stat.S_ISREG(mode):
        if sif.is_sif(path):
            return sif.image_in(path, architecture)
        if transport := oci.transport_of(path):
            return oci.on_disk(transport, path, hash_of(path), architecture)
    raise TidepoolError(Code.INVALID, f"The container {name!r} is not {_KINDS}.")
