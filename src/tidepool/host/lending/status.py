"""What a running agent tells its owner. It is written only when the doorbell rings, to spare the disk."""

import logging
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from tidepool.host.lending import wish
from tidepool.model.errors import Code, TidepoolError

log = logging.getLogger(__name__)

STATUS_FILE = "status.json"
ANSWER_SECONDS = 10.0


class Status(msgspec.Struct, frozen=True):
    reason: str  # why it takes no jobs, if it does not
    jobs: int
    copy_bytes: int
    in_touch: bool
    written: int = 0  # in the last day
    in_cgroups: bool = False  # the kernel keeps its jobs' limits
    sleep_problem: str = ""  # why it cannot keep the machine awake
    kvm_problem: str = ""  # why its guests are emulated, though it was to use KVM
    unsafe: str = ""  # as in `Offer`
    vacating: int = 0  # of its jobs, after a reclaim


def answer(directory: Path, status: Status) -> None:
    try:
        (directory / STATUS_FILE).write_bytes(msgspec.json.encode(status))
    except OSError as error:
        log.warning("Cannot write %s: %s", directory / STATUS_FILE, error)


def ask(directory: Path) -> Status | None:
    """None if the agent is not running."""
    file = directory / STATUS_FILE
    file.unlink(missing_ok=True)
    deadline = time.monotonic() + ANSWER_SECONDS
    while wish.ring(directory):
        time.sleep(0.05)
        with suppress(FileNotFoundError, msgspec.DecodeError):
            return msgspec.json.decode(file.read_bytes(), type=Status)
        if time.monotonic() > deadline:
            raise TidepoolError(
                Code.UNFIT_MACHINE,
                "The agent does not answer. It may be frozen, or its disk full: see its log.",
            )
    return None
