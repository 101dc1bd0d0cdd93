"""Screen lockers that tell logind nothing, as LXQt's do. Each runs only while its screen is covered."""

import os
from pathlib import Path

from tidepool import process_tree

# As the kernel has them, cut to 15 letters. The first is xscreensaver's drawing process, xscreensaver-gfx.
NAMES = ("xscreensaver-gf", "i3lock", "swaylock", "slock", "xsecurelock", "waylock", "hyprlock")


class Lockers:
    def __init__(self, proc: Path) -> None:
        self._proc = proc
        self._last: dict[str, str] = {}  # each user's, so that a locked desktop needs no search

    def run_for(self, user: str) -> bool:
        if user in self._last and self._is_one(self._last[user], user):
            return True
        for pid in os.listdir(self._proc):
            if pid.isdigit() and self._is_one(pid, user) and int(pid) not in process_tree.tree(os.getpid()):
                self._last[user] = pid
                return True
        return False

    def _is_one(self, pid: str, user: str) -> bool:
        if process_tree.read(f"{self._proc}/{pid}/comm").strip() not in NAMES:
            return False
        status = process_tree.read(f"{self._proc}/{pid}/status")
        return f"\nUid:\t{user}\t" in status and "\nState:\tZ" not in status
