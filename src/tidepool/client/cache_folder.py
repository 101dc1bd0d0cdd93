"""Where the client keeps what it can make again."""

import os
from pathlib import Path

KEEP_SECONDS = 14 * 86_400  # after a thing's last use


def cache_folder(kind: str) -> Path:
    home = Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")).absolute()
    return home / "tidepool" / kind
