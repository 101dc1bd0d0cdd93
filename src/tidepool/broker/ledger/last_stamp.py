"""A lone broker's note of its last write. SQLite silently drops its log from a damaged commit on."""

import os
from contextlib import suppress
from pathlib import Path

import msgspec

from tidepool.model.job import Stamp

_BYTES = 256


class LastStamp:
    """It is never synced, so it may lag the ledger but is never ahead. A stamp's MAC shows any damage."""

    def __init__(self, path: Path) -> None:
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)

    def read(self) -> Stamp | None:
        with suppress(ValueError, OSError):
            return msgspec.json.decode(os.pread(self._descriptor, _BYTES, 0), type=Stamp)
        return None

    def write(self, stamp: Stamp) -> None:
        with suppress(OSError):
            os.pwrite(self._descriptor, msgspec.json.encode(stamp).ljust(_BYTES), 0)

    def close(self) -> None:
        os.close(self._descriptor)
