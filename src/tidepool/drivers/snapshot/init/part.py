"""What process 1 does around CRIU, for one kind of state. `parts.py` lists them."""

from tidepool.drivers.snapshot.init.job import Job

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from typing import Any

    from tidepool.drivers.sandbox.init.seccomp import Watcher


class Decline(Exception):
    """The job holds something that would not come back exactly. The text names it, and the way out."""


def lasting(cause: str) -> Decline:
    return Decline(f'{cause}, which a snapshot cannot keep. Avoid that, or use checkpoint = "exit" or a VM.')


def passing(cause: str) -> Decline:
    return Decline(f'{cause}. That usually passes. If it does not, use checkpoint = "exit" or a VM.')


class Part:
    """Any exception declines a snapshot, or fails a restore before the job has run."""

    name = ""  # of its record in the image, which later releases must still read
    saves_early = False  # while CRIU dumps, since that disturbs nothing in its record

    def begin(self, environment: "dict[str, str]") -> None:
        """In every new sandbox, while process 1 has one thread and may still mount and unmount.

        The command gets `environment`, if it is to be started and not restored.
        """

    def anticipate(self, image: str) -> None:
        """A snapshot is about to be taken, and the job still runs."""

    def check(self, job: Job) -> None:
        """Raises `Decline`. The job is frozen, and CRIU has yet to dump it."""

    def save(self, job: Job) -> "Any":
        """Its record, as JSON can hold it. CRIU holds the job, and by default has written its files."""

    def release(self) -> None:
        """The job runs again, whether it was saved or not."""

    def watchers(self, record: "Any") -> "list[Watcher]":
        """Of the calls that the job makes after this restore."""
        return []

    def prepare(self, image: str, record: "Any") -> None:
        """Before CRIU restores. The record is another host's, and so is hostile input."""

    def restoring(self) -> None:
        """CRIU has tried out the kernel, and is about to make the processes."""

    def restore(self, job: Job, record: "Any") -> None:
        """The job is whole again, and none of its code has run."""
