"""Tells a broker's own `data/` from a copy of it, which may be old. Its contents alone cannot show that."""

import subprocess
from pathlib import Path

from tidepool.durable import write_file


class Origin:
    """A file's inode and time of birth do not survive copying. A snapshot of the whole disk goes unseen."""

    def __init__(self, data: Path) -> None:
        self._anchor = data / "origin"
        self._record = data / "origin.stat"

    def is_copy(self) -> bool:
        return self._record.exists() and self._record.read_bytes() != self._identity()

    def adopt(self) -> None:
        """A new anchor each time, so that an earlier copy shows even if it is written over these files."""
        if not self.is_copy():
            self._record.unlink(missing_ok=True)  # or a crash between the writes would look like a copy
        write_file(self._anchor, b"")
        write_file(self._record, self._identity())

    def _identity(self) -> bytes:
        command = ["/usr/bin/stat", "--format=%i %.9W", str(self._anchor)]  # Python has no birth time
        return subprocess.run(command, capture_output=True, check=False, env={}).stdout
