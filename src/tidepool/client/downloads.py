"""Fetching a job's results or checkpoint from the vault. A broken fetch resumes."""

import errno
import os
import shutil
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from io import BytesIO
from pathlib import Path

from tidepool.client.progress import Progress, ignore
from tidepool.client.renewal import WAIT_SECONDS
from tidepool.client.transport import Transport
from tidepool.client.vault import move_parts
from tidepool.files import wire
from tidepool.files.blobs import PART_BYTES, BlobFolder, BlobSource
from tidepool.files.bundle import Entry, Kind
from tidepool.files.items import (
    inside,
    links_in,
    matching,
    parts_of,
    read_items,
    renamed,
    span_reader,
    with_relative_links,
)
from tidepool.files.syncing import sync_unpacked
from tidepool.files.unpack import NAMES_IN_A_REFUSAL, Unpacking, taking_turns
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest, JobId
from tidepool.model.spec import Bundle
from tidepool.model.units import counted


class NotAllFetched(TidepoolError):
    """The disk cannot hold some of the files. All the others are there."""


@dataclass(frozen=True)
class Fetching:
    """Without `overwrite`, a different file in the way is a conflict, found before the data is fetched."""

    overwrite: bool = False
    only: Sequence[str] = ()
    folder: str = ""  # of the bundle, that holds the job's own files
    blobs: dict[Digest, bytes] | None = None  # all of them, if they came in a batch
    sync: Callable[[Path, list[Entry], int], None] = sync_unpacked  # the next command may be `remove`


_EVERYTHING = Fetching()


def fetch_results(
    transport: Transport,
    job: JobId,
    bundle: Bundle,
    directory: Path,
    progress: Progress = ignore,
    how: Fetching = _EVERYTHING,
) -> list[str]:
    """Put the job's results in `directory`, and return their paths within it."""
    known = how.blobs or _small_results(transport, job)
    return _fetch(_source(transport, f"/vault/jobs/{job}/results", known), bundle, directory, progress, how)


def read_result(transport: Transport, job: JobId, bundle: Bundle | None, path: str) -> bytes:
    """One file's content, following links among the results. Only its own parts are downloaded."""
    if bundle:
        source = _source(transport, f"/vault/jobs/{job}/results", _small_results(transport, job))
        items = {item.path: item for item in read_items(bundle, source)}
        item = items.get(links_in(items).way_to(path.encode(errors="surrogateescape")).inside or b"")
        if item and item.entry.kind is Kind.FILE:
            data, content = (
                BytesIO(b"".join(map(span_reader(source), item.spans))),
                bytearray(item.entry.size),
            )
            for offset, length in item.entry.extents:
                data.readinto(memoryview(content)[offset : offset + length])
            return bytes(content)
    raise TidepoolError(Code.NOT_FOUND, f"There is no file {path[:200]!r} among the results of {job}.")


def _small_results(transport: Transport, job: JobId) -> dict[Digest, bytes]:
    """Every blob in one answer, or none. They are verified as they are used."""
    answer = transport.request("GET", f"/vault/jobs/{job}/results", wait=WAIT_SECONDS)
    return wire.parse(answer.body, dict[Digest, bytes])


def batch_of_results(transport: Transport, jobs: list[JobId]) -> list[dict[Digest, bytes]]:
    """As `_small_results`, for each."""
    answer = transport.request("GET", f"/vault/results?of={','.join(jobs)}", wait=WAIT_SECONDS)
    return wire.parse_binary(answer.body, list[dict[Digest, bytes]])


def fetch_checkpoint(
    transport: Transport,
    job: JobId,
    bundle: Bundle,
    directory: Path,
    progress: Progress,
    how: Fetching,
    work: str,
) -> list[str]:
    """As `fetch_results`. The job's links know its directory as `work`."""
    path = f"/vault/jobs/{job}/checkpoint/{bundle.digest}"
    return _fetch(_source(transport, path, {}), bundle, directory, progress, how, work)


def _source(transport: Transport, path: str, known: dict[Digest, bytes]) -> BlobSource:
    return lambda digest: (
        known.get(digest) or transport.request("GET", f"{path}/{digest}", wait=WAIT_SECONDS).body
    )


def _fetch(
    download: BlobSource, bundle: Bundle, directory: Path, progress: Progress, how: Fetching, home: str = ""
) -> list[str]:
    items = read_items(bundle, download)
    if how.folder:
        items = renamed(items, inside(how.folder))
    if home:
        items = with_relative_links(items, home)
    if how.only and not (items := matching(items, [how.only] if isinstance(how.only, str) else how.only)):
        return []
    try:
        made = sum(not folder.exists() for folder in directory.absolute().parents)
        directory.mkdir(parents=True, exist_ok=True)
        with taking_turns(directory):
            unpacking = Unpacking(items, directory, bundle.digest, overwrite=how.overwrite, lenient=True)
            if bundle.size <= PART_BYTES:
                unpacking.run(download)
                progress(bundle.size, bundle.size)
            else:
                spool = BlobFolder(directory / f".tidepool-parts-{bundle.digest[:16]}")
                total = sum(part.size for part in parts_of(items))
                _unpack_through(spool, unpacking, download, total, progress)
            how.sync(directory, [item.entry for item in items if item.path not in unpacking.refused], made)
    except OSError as error:
        raise cannot_write(directory, error) from error
    if unpacking.refused:
        reasons = list(dict.fromkeys(unpacking.refused.values()))[:NAMES_IN_A_REFUSAL]
        lacking = f"The disk of {directory} cannot hold {counted(len(unpacking.refused), 'result')}"
        raise NotAllFetched(Code.CONFLICT, "\n".join([f"{lacking}. All the others were fetched.", *reasons]))
    return [os.fsdecode(item.path) for item in items]


def cannot_write(directory: Path, error: OSError) -> TidepoolError:
    message = f"Cannot write the files in {directory}: {error.strerror}. Fix that and fetch again."
    return TidepoolError(Code.INVALID, message)


def _unpack_through(
    spool: BlobFolder,
    unpacking: Unpacking,
    download: BlobSource,
    total: int,
    progress: Progress,
) -> None:
    """Parts wait in that hidden folder until they are used. A broken download leaves it for the next."""

    def keep(digest: Digest) -> int:
        spool.put_unsynced(digest, blob := download(digest))
        return len(blob)

    if spool.path.is_symlink():
        raise TidepoolError(Code.CONFLICT, f"Remove the link {spool.path}, which is in the way.")
    parts = parts_of(unpacking.wanted)
    lacking = {part.digest: part.size for part in parts if not spool.holds_intact(part.digest)}
    try:
        unpacking.require_room(freed=sum(part.size for part in parts) - sum(lacking.values()))
        if unpacking.has_room(freed=-2 * sum(lacking.values())):  # for the parts too, and to spare
            _unpack_meanwhile(
                spool, unpacking, keep, lacking, partial(move_parts, total=total, progress=progress)
            )
        else:
            move_parts(keep, lacking, total, progress)
            unpacking.run(spool.unverified, on_used_up=spool.remove)
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            shutil.rmtree(spool.path, ignore_errors=True)
        raise
    if spool.path.exists():
        shutil.rmtree(spool.path)


def _unpack_meanwhile(
    spool: BlobFolder,
    unpacking: Unpacking,
    keep: Callable[[Digest], int],
    lacking: dict[Digest, int],
    move: Callable[[Callable[[Digest], int], dict[Digest, int]], None],
) -> None:
    """Every part stays to the end, or a broken download would lose all that it had of a large file."""
    arrived, is_broken = {digest: threading.Event() for digest in lacking}, threading.Event()

    def source(digest: Digest) -> bytes:
        if digest in arrived:
            arrived[digest].wait()
        if is_broken.is_set():
            raise TidepoolError(Code.UNAVAILABLE, "The download was broken off.")
        return spool.unverified(digest)

    def keep_and_tell(digest: Digest) -> int:
        if unpacked.done():
            unpacked.result()
        size = keep(digest)
        arrived[digest].set()
        return size

    with ThreadPoolExecutor(1) as thread:
        unpacked = thread.submit(unpacking.run, source)
        try:
            move(keep_and_tell, lacking)
            unpacked.result()
        finally:
            for each in (is_broken, *arrived.values()):
                each.set()
