"""Keeps a lent desktop from suspending while it has work. It never blocks a shutdown."""

import asyncio
import logging
import os
import shutil
import subprocess
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from pathlib import Path

from tidepool.tasks import in_thread

log = logging.getLogger(__name__)

LOOK_SECONDS = 1.0
LINGER_SECONDS = 10.0  # over the gap between one job and the next
RETRY_SECONDS = 60.0
SYSTEMD = Path("/run/systemd/system")
WHY = "It is working for the pool"
POLKIT_FIX = "Run `tidepool host join` again with --service, or add the polkit rule of docs/owners.md."


class Awake:
    def __init__(self, is_lent: Callable[[], bool], has_work: Callable[[], bool]) -> None:
        self.problem = ""  # with the last attempt
        self._is_lent = is_lent
        self._has_work = has_work

    async def keep(self) -> None:
        """It tries once at the start, so that `doctor` can name a problem before it costs a job."""
        if not SYSTEMD.is_dir():
            return
        async with self._lock():
            pass
        while True:
            while not (self._is_lent() and self._has_work()):
                await asyncio.sleep(LOOK_SECONDS)
            async with self._lock() as holder:
                needed_at = time.monotonic()
                while holder and holder.poll() is None and self._is_lent():
                    if self._has_work():
                        needed_at = time.monotonic()
                    elif time.monotonic() > needed_at + LINGER_SECONDS:
                        break
                    await asyncio.sleep(LOOK_SECONDS)
            await asyncio.sleep(RETRY_SECONDS if self.problem else LOOK_SECONDS)

    @asynccontextmanager
    async def _lock(self) -> AsyncIterator[subprocess.Popen[bytes] | None]:
        """Its holder ends when its input closes, so that no lock outlives the agent."""
        try:
            holder = subprocess.Popen(
                _command(), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE
            )
        except OSError as error:
            self._report(str(error))
            yield None
            return
        assert holder.stdout is not None
        try:
            is_held = bool(await in_thread(holder.stdout.readline))
            if is_held:
                self._report("")
            yield holder if is_held else None
        finally:
            _, complaint = await in_thread(holder.communicate)
        if not is_held:
            self._report(complaint.decode(errors="replace").strip() or "refused")

    def _report(self, problem: str) -> None:
        if problem and problem != self.problem:
            log.warning("Cannot keep this machine awake: %s. %s", problem, POLKIT_FIX)
        self.problem = problem


def _command() -> list[str]:
    """GNOME pays no heed to logind's `idle` lock. And before systemd 257, no lock stops its own user."""
    command = ["systemd-inhibit", "--what=sleep", "--mode=block", "--who=Tidepool", f"--why={WHY}"]
    if "GNOME" in os.environ.get("XDG_CURRENT_DESKTOP", "") and shutil.which("gnome-session-inhibit"):
        command += ["gnome-session-inhibit", "--app-id", "Tidepool", "--reason", WHY, "--inhibit", "suspend"]
    return [*command, "sh", "-c", "echo held; exec cat"]
