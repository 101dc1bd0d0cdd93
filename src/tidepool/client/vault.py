"""Sending inputs to the vault, and fetching results from it. Both resume if they are broken."""

import os
import shutil
import time
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from tidepool.client.progress import Progress, ignore
from tidepool.client.transport import Transport
from tidepool.files import wire
from tidepool.files.blobs import BlobFolder
from tidepool.files.bundle import BundleManifest, read_index, read_manifest
from tidepool.files.environments import packed_software
from tidepool.files.pack import Packed, pack_inputs
from tidepool.files.selection import Data, Rename, inside, same_path, select
from tidepool.files.syncing import sync_unpacked
from tidepool.files.unpack import survey, taking_turns, unpack
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest, JobId
from tidepool.model.spec import Bundle

WAIT_SECONDS = 3.0  # a broker may have to sync a blob, or get it from another
QUICK_BYTES_A_SECOND = 2 << 20
LEAST_TELLING_BYTES = 256 << 10  # a slow link may let fewer through at once
RENEW_SECONDS = 600.0  # the pool keeps an upload for an hour after its last offer


class Batch:
    """The progress of one submission's uploads. It keeps those that are done while the others move."""

    def __init__(self, transport: Transport, progress: Progress) -> None:
        self._transport = transport
        self._progress = progress
        self._renewed_at = time.monotonic()
        self.done: dict[str, bytes] = {}  # their manifests, by path

    def __call__(self, done: int, total: int) -> None:
        self._progress(done, total)
        if time.monotonic() - self._renewed_at > RENEW_SECONDS:
            self._renewed_at = time.monotonic()
            for path, manifest in self.done.items():
                self._transport.request("PUT", path, manifest, wait=WAIT_SECONDS)


def upload_inputs(
    transport: Transport, sources: Iterable[tuple[str, Path]], progress: Progress = ignore
) -> Bundle:
    """Send whatever the vault lacks of these files, each under its name ("." for a directory's contents)."""
    return _upload(transport, pack_inputs(sources), progress)


def upload_software(transport: Transport, folder: Path, progress: Progress = ignore) -> Bundle:
    with packed_software(folder) as packed:
        return _upload(transport, packed, progress)


def _upload(transport: Transport, packed: Packed, progress: Progress) -> Bundle:
    path = f"/vault/inputs/{packed.bundle.digest}"
    manifest, sizes = packed.blob(packed.bundle.digest), packed.manifest.parts

    def send(part: Digest) -> int:
        transport.request("PUT", f"{path}/{part}", blob := packed.blob(part), wait=WAIT_SECONDS)
        return len(blob)

    for _ in range(wire.MAX_OFFERS):
        wanted = wire.parse(transport.request("PUT", path, manifest, wait=WAIT_SECONDS).body, wire.Wanted)
        if not wanted.parts:
            if isinstance(progress, Batch):
                progress.done[path] = manifest
            return packed.bundle
        _move(send, {part: sizes[part] for part in wanted.parts}, sum(sizes.values()), progress)
    raise TidepoolError(Code.UNAVAILABLE, "The brokers keep losing parts of the inputs. Try again later.")


def fetch_results(
    transport: Transport,
    job: JobId,
    bundle: Bundle,
    directory: Path,
    progress: Progress = ignore,
    *,
    overwrite: bool = False,
) -> list[str]:
    """Put the job's results in `directory`, and return their paths within it.

    A different file that is in the way is a conflict, found before the data is fetched, unless `overwrite`
    is set. Parts wait in a hidden folder there, which a broken fetch leaves for the next.
    """
    download = partial(_download, transport, f"/vault/jobs/{job}/results")
    return _fetch(download, _small_results(transport, job), bundle, directory, progress, overwrite)


def fetch_checkpoint(
    transport: Transport,
    job: JobId,
    bundle: Bundle,
    directory: Path,
    progress: Progress,
    *,
    overwrite: bool,
    folder: str = "",
) -> list[str]:
    """As `fetch_results`, for what is in that folder of the bundle."""
    download = partial(_download, transport, f"/vault/jobs/{job}/checkpoint/{bundle.digest}")
    return _fetch(
        download, {}, bundle, directory, progress, overwrite, inside(folder) if folder else same_path
    )


def _fetch(
    download: Callable[[Digest], bytes],
    described: dict[Digest, bytes],
    bundle: Bundle,
    directory: Path,
    progress: Progress,
    overwrite: bool,
    rename: Rename = same_path,
) -> list[str]:
    spool = BlobFolder(directory / f".tidepool-parts-{bundle.digest[:16]}")
    manifest = _describe(download, described, bundle)

    def keep(digest: Digest) -> int:
        spool.put(digest, blob := download(digest))
        return len(blob)

    def source(digest: Digest) -> bytes:
        return described.get(digest) or spool.get(digest)

    try:
        directory.mkdir(parents=True, exist_ok=True)
        with taking_turns(directory):
            index, starts = select(read_index(bundle, source), rename)
            in_place = survey(index, directory, overwrite=overwrite)
            if spool.path.is_symlink():
                raise TidepoolError(Code.CONFLICT, f"Remove the link {spool.path}, which is in the way.")
            parts = Data(manifest.data, source).parts_of(index, starts)
            sizes = {part.digest: part.size for part in parts if part.digest not in described}
            lacking = {digest: size for digest, size in sizes.items() if not spool.holds_intact(digest)}
            if any(entry.path not in in_place for entry in index):  # or the folder's time would change
                _move(keep, lacking, sum(sizes.values()), progress)
            entries = unpack(bundle, source, directory, overwrite=overwrite, rename=rename)
            if spool.path.exists():
                shutil.rmtree(spool.path)
            sync_unpacked(directory, entries)  # the next command may well be `remove`
    except OSError as error:
        message = f"Cannot write the files in {directory}: {error.strerror}. Fix that and fetch again."
        raise TidepoolError(Code.INVALID, message) from error
    return [os.fsdecode(entry.path) for entry in entries]


def _describe(
    download: Callable[[Digest], bytes], blobs: dict[Digest, bytes], bundle: Bundle
) -> BundleManifest:
    """Adds to `blobs` those that say what the bundle holds."""

    def get(digest: Digest) -> bytes:
        blobs[digest] = blobs.get(digest) or download(digest)
        return blobs[digest]

    manifest = read_manifest(bundle, get)
    for part in manifest.index:
        get(part.digest)
    return manifest


def _download(transport: Transport, path: str, digest: Digest) -> bytes:
    return transport.request("GET", f"{path}/{digest}", wait=WAIT_SECONDS).body


def _small_results(transport: Transport, job: JobId) -> dict[Digest, bytes]:
    """Every blob in one answer, or none. They are verified as they are used."""
    try:
        answer = transport.request("GET", f"/vault/jobs/{job}/results", wait=WAIT_SECONDS)
    except TidepoolError as error:
        if error.code is Code.NOT_FOUND:
            return {}
        raise
    return wire.parse(answer.body, dict[Digest, bytes])


def _move(move: Callable[[Digest], int], sizes: Mapping[Digest, int], total: int, progress: Progress) -> None:
    """`total` includes what an earlier attempt moved. `move` returns the size on the wire, which may be less.

    Parts go singly until one shows the link to be quick, since on a slow one they would starve each other.
    """
    done, left, is_quick = total - sum(sizes.values()), deque(sizes), False
    progress(done, total)
    while left and not is_quick:
        part, began = left.popleft(), time.monotonic()
        moved = move(part)
        is_quick = moved > max(LEAST_TELLING_BYTES, QUICK_BYTES_A_SECOND * (time.monotonic() - began))
        progress(done := done + sizes[part], total)
    pool = ThreadPoolExecutor(wire.PARTS_IN_FLIGHT)
    try:
        for part, _ in zip(left, pool.map(move, left), strict=True):
            progress(done := done + sizes[part], total)
    finally:
        pool.shutdown(cancel_futures=True)
