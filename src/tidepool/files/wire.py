"""What hosts and clients say to the vault, as JSON. Blobs travel as they are, or several in msgpack."""

from collections.abc import Iterator, Mapping
from typing import TypeVar

import msgspec
from msgspec import Struct

from tidepool.files.bundle import BundleManifest
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest, JobId
from tidepool.model.job import ResultsReceipt
from tidepool.model.spec import Bundle

PARTS_IN_FLIGHT = 4
UNPACED_BYTES = 8 << 10  # a blob this small, such as most saves' output, is no more than talk
LARGE_BLOB_BYTES = 256 << 10  # smaller ones never queue behind larger
SMALL_BUNDLE_BYTES = 256 << 10  # results up to this size travel in one request or answer
SMALL_BUNDLE_PARTS = 2  # its index and its data. A long sparse file has a part of its own, however small.
BATCH_JOBS, BATCH_BYTES = 200, 2 << 20  # of several jobs' small results in one answer
MAX_OFFERS = 10  # of one manifest, before its sender gives up

_MALFORMED = (msgspec.DecodeError, UnicodeError, RecursionError)

T = TypeVar("T")


class Wanted(Struct, frozen=True):
    """The answer to the offer of a manifest. The bundle is whole once no parts are wanted."""

    parts: tuple[Digest, ...]
    receipt: ResultsReceipt | None = None  # for whole results


def in_batches(results: Mapping[JobId, Bundle]) -> Iterator[list[JobId]]:
    """Of the jobs whose results are small. Half of each batch is left for manifests and indexes."""
    batch: list[JobId] = []
    size = 0
    for job, bundle in results.items():
        if bundle.size <= SMALL_BUNDLE_BYTES:
            if len(batch) == BATCH_JOBS or size + bundle.size > BATCH_BYTES // 2:
                yield batch
                batch, size = [], 0
            batch.append(job)
            size += bundle.size
    if batch:
        yield batch


def fits_one_request(manifest: BundleManifest) -> bool:
    return manifest.size <= SMALL_BUNDLE_BYTES and len(manifest.index + manifest.data) <= SMALL_BUNDLE_PARTS


def parse(body: bytes, expected: type[T]) -> T:
    try:
        return msgspec.json.decode(body, type=expected)
    except _MALFORMED as error:
        raise _unreadable(error) from None


def parse_binary(body: bytes, expected: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(body, type=expected)
    except _MALFORMED as error:
        raise _unreadable(error) from None


def _unreadable(error: Exception) -> TidepoolError:
    return TidepoolError(Code.INVALID, f"A vault message cannot be read: {error}.")
