"""What can go wrong with a copy. Anything else that the store raises is an `OSError` from the host's disk."""

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import TransferFault


class SpoiltFiles(OSError):
    """The host's disk may have changed a job's files. Its instance is lost, and the host stays in use."""


class NoRoom(TidepoolError):
    """The lent limit or the disk itself is full. Everything that was listed is still listed."""

    def __init__(self, message: str) -> None:
        super().__init__(Code.OVER_QUOTA, message)


class TooLarge(TidepoolError):
    """The job's directory passes one of the limits in `manifest`."""

    def __init__(self, message: str) -> None:
        super().__init__(Code.TOO_LARGE, message)


class NoCopy(TidepoolError):
    """The store does not have that version."""

    def __init__(self, message: str) -> None:
        super().__init__(Code.NOT_FOUND, message)


class NoBase(TidepoolError):
    """The sender holds only a delta, and the receiver lacks what that builds on."""

    def __init__(self) -> None:
        super().__init__(Code.NOT_FOUND, "The receiver lacks the checkpoint that this one builds on.")


class BadCopy(TidepoolError):
    """Bytes from the disk or from a peer are malformed, or are not what their hash says."""

    def __init__(self, message: str) -> None:
        super().__init__(Code.INVALID, message)
        self.packs: list[int] = []  # of the store, among which the fault lies, if that is known


class Unreadable(BadCopy):
    """The disk gave an error in place of the bytes. That may be rot, and it may pass."""


class Outgrown(TidepoolError):
    """A push is larger than its order said. `needs` bytes are enough for the rest."""

    def __init__(self, needs: int) -> None:
        super().__init__(Code.TOO_LARGE, "The transfer is larger than its order allows.")
        self.needs = needs


class TransferError(TidepoolError):
    """Both ends of a transfer raise this, with the same fault as far as the pipe allows."""

    def __init__(self, fault: TransferFault, message: str, needs: int = 0) -> None:
        super().__init__(Code.UNAVAILABLE, message)
        self.fault = fault
        self.needs = needs  # as in `TransferFailed`
