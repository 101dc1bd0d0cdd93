"""A host's copies: for each job, a set of immutable versions."""

from dataclasses import dataclass
from pathlib import Path

from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint


@dataclass(frozen=True)
class Sealed:
    checkpoint: Checkpoint
    size: int  # on the wire, for a first copy
    delta_size: int  # on the wire, for a holder of the base


class Capture:
    """What was copied out in a pause. Pass it to `CopyStore.seal`, or close it."""

    def close(self) -> None:
        """Gives up the capture. Harmless after `seal`, and when repeated."""
        raise NotImplementedError


class CopyStore:
    """Thread-safe. `jobs`, `versions`, `unverified`, `used`, `room` and `set_limit` only touch memory and
    may be called on the event loop; everything else blocks, the constructor included."""

    def __init__(self, root: Path, limit: int) -> None:
        """Opens or makes the store, which takes at most `limit` bytes. What it finds is unverified."""
        raise NotImplementedError

    def jobs(self) -> list[JobId]:
        """Every job that has anything here, a broken transfer's remains included."""
        raise NotImplementedError

    def versions(self, job: JobId) -> tuple[Checkpoint, ...]:
        """What this run has verified and synced, oldest first: the copies that the host may vouch for."""
        raise NotImplementedError

    def unverified(self, job: JobId) -> tuple[Checkpoint, ...]:
        """What an earlier run left, until `verify` or `materialise` has read it whole."""
        raise NotImplementedError

    def used(self, job: JobId | None = None) -> int:
        """Bytes of disk taken or reserved, by one job or by all."""
        raise NotImplementedError

    def room(self) -> int:
        """What is left of the limit."""
        raise NotImplementedError

    def set_limit(self, limit: int) -> None:
        """A limit below what is used refuses new copies and deletes nothing."""
        raise NotImplementedError

    def warm(self, job: JobId, base: Checkpoint | None) -> None:
        """Call when a capture is near, so that the pause loads no library and waits for no disk."""
        raise NotImplementedError

    def capture(self, job: JobId, directory: Path, base: Checkpoint | None) -> Capture:
        """The part inside the pause: copies out what differs from `base`, or all if that is not here.

        FIFOs are kept, empty; sockets and devices are left out. Raises `NoRoom` or `TooLarge`.
        """
        raise NotImplementedError

    def seal(self, capture: Capture, epoch: int, number: int, extra: bytes = b"") -> Sealed:
        """After the pause: hashes, encodes, syncs and lists the version. Always closes the capture.

        The root covers `extra` (up to 64 KiB). Raises `NoRoom`, `TooLarge`, or `BadCopy` if the base has
        rotted; the base is then set aside, and the next capture is a whole one.
        """
        raise NotImplementedError

    def materialise(
        self, job: JobId, checkpoint: Checkpoint, directory: Path, owner: tuple[int, int] | None = None
    ) -> bytes:
        """Writes a version into an empty or new directory, verifying it whole, and returns its `extra`.

        `owner` is a uid and a gid. Raises `NoCopy`, `NoRoom`, or `BadCopy` once the copy has been set
        aside. After any failure the directory is the caller's to remove, as `tree.remove_tree` can.
        """
        raise NotImplementedError

    def verify(self, job: JobId, checkpoint: Checkpoint) -> bool:
        """Reads a version whole. A good one is listed from now on, and a bad one is set aside."""
        raise NotImplementedError

    def drop(self, job: JobId, checkpoint: Checkpoint) -> None:
        """Deletes one version, if it is here. Those who are reading it finish undisturbed."""
        raise NotImplementedError

    def drop_job(self, job: JobId) -> None:
        """Deletes all of a job. A capture or a transfer that is still arriving fails with `NoCopy`."""
        raise NotImplementedError
