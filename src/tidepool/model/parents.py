"""The results that a job reads of one of its parents, which is a job or a whole array."""

from collections.abc import Sequence

import msgspec
from blake3 import blake3
from msgspec import Struct

from tidepool.model.ids import JobId
from tidepool.model.spec import Bundle

FOLDER_BYTES = 8192  # what one more job's folder and last file take of a disk, beyond their content


class JobResults(Struct, frozen=True, array_like=True):
    folder: str  # ID.N in an array, and otherwise empty
    job: JobId  # that made them, which may be a rerun
    bundle: Bundle | None


def summed(listing: Sequence[JobResults]) -> Bundle:
    """For `JobSpec.gathered`."""
    size = sum(FOLDER_BYTES + (each.bundle.size if each.bundle else 0) for each in listing)
    return Bundle(blake3(msgspec.msgpack.encode(listing)).hexdigest(), size)
