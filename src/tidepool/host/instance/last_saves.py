"""How long a stopping agent waits for its jobs' last saves."""

import asyncio
import subprocess
from collections.abc import Callable
from contextlib import suppress

from tidepool.host.core.stops import LEAVING_SECONDS, LONGEST_CHECK_SECONDS
from tidepool.host.lending.awake import SYSTEMD
from tidepool.node.service import ask_systemd_for_time

ASK_SECONDS = 1.0
CLEAN_UP_SECONDS = 10.0


async def wait_for_last_saves(
    are_awaited: Callable[[], bool],
    is_checking: Callable[[], bool],
    now: Callable[[], float],
    progress: Callable[[], object] = int,
) -> None:
    """No save counts until the job's software and data are checked, so the checks' time is added.

    Saves hold each other up, so the wait begins anew whenever `progress` changes.
    An owner's shutdown waits for neither.
    """
    began = looked_at = now()
    added, reached, ask_at = 0.0, progress(), began + LEAVING_SECONDS / 2
    while are_awaited() and looked_at < began + LEAVING_SECONDS + added:
        was_checking = is_checking()
        if added and looked_at >= ask_at:
            ask_at = looked_at + ASK_SECONDS
            if not await asyncio.to_thread(_may_take_longer):
                added, was_checking, is_checking = 0.0, False, bool
                reached, progress = 0, int
        await asyncio.sleep(0.05)
        before, looked_at = looked_at, now()
        if reached != (reached := progress()):
            added = max(added, before - began)
        added = min(added + was_checking * (looked_at - before), LONGEST_CHECK_SECONDS)


def _may_take_longer() -> bool:
    if not SYSTEMD.is_dir():
        return True
    with suppress(OSError, subprocess.SubprocessError):
        asked = subprocess.run(
            ["systemctl", "is-system-running"], capture_output=True, timeout=5, check=False
        )
        if asked.stdout.strip() not in (b"stopping", b"unknown", b""):  # a shutdown ends the bus too
            ask_systemd_for_time(LEAVING_SECONDS + CLEAN_UP_SECONDS)
            return True
    return False
