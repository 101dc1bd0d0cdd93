"""A client is the one witness of its own submissions that does not lose power with the pool (rule 15)."""

import os
import re
from contextlib import suppress
from pathlib import Path

from tidepool.model.routes import STAMP_FORM, STAMP_HEADER

_WIDTH = 120  # so that one write replaces any stamp, and no other command finds the file empty


class LastStamp:
    """Kept beside the client file, if there is one and that can be done. A damaged one fails its MAC."""

    def __init__(self, client_file: Path | None) -> None:
        self._path: Path | None = None
        self._stamp = ""
        if client_file and client_file.is_file():
            self._path = client_file.with_name(f".{client_file.name}.stamp")
            with suppress(OSError, ValueError):
                self._stamp = self._path.read_text().strip()

    def headers(self) -> dict[str, str]:
        return {STAMP_HEADER: self._stamp} if re.fullmatch(STAMP_FORM, self._stamp) else {}

    def keep(self, stamp: str | None) -> None:
        if stamp and stamp != self._stamp:
            self._stamp = stamp
            if self._path:
                flags = os.O_WRONLY | os.O_CREAT | getattr(os, "O_NOFOLLOW", 0)
                with suppress(OSError), open(os.open(self._path, flags, 0o600), "wb") as file:
                    file.write(stamp.ljust(_WIDTH).encode())
