"""Moves one version between two stores."""

from typing import Protocol

from tidepool.checkpoint.store import CopyStore
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint

MAX_MESSAGE_BYTES = 256 * 1024


class Pipe(Protocol):
    """Ordered messages, both ways. Both methods raise `ConnectionError` once it is closed or broken."""

    async def send(self, message: bytes, /) -> None: ...

    async def receive(self) -> bytes: ...


async def send(store: CopyStore, job: JobId, checkpoint: Checkpoint, pipe: Pipe) -> int:
    """Returns the bytes sent, once the other end lists the copy. Raises `TransferError`; may be cancelled."""
    raise NotImplementedError


async def receive(store: CopyStore, job: JobId, checkpoint: Checkpoint, pipe: Pipe) -> None:
    """Returns once `store` lists the copy. Raises `TransferError`; may be cancelled.

    It reserves room before any content is sent, and keeps what arrived for the next attempt.
    """
    raise NotImplementedError
