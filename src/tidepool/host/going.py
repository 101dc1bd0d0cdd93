"""Finds out why the agent was told to stop."""

import subprocess
from contextlib import suppress
from pathlib import Path

from tidepool.host.core.events import Going
from tidepool.host.lending.awake import SYSTEMD
from tidepool.model.views import Role
from tidepool.node.folder import Layout
from tidepool.node.service import unit_name

ASK_SECONDS = 2.0
_REBOOTS = frozenset({"reboot.target", "kexec.target", "soft-reboot.target"})


def why_stopping(folder: Path) -> Going:
    """By the jobs that systemd has queued. Blocks."""
    with suppress(OSError):
        Layout(folder).rebooting.unlink()
        return Going.REBOOT
    if not SYSTEMD.is_dir():
        return Going.STOP
    command = ["systemctl", "list-jobs", "--no-legend", "--full"]
    try:
        listed = subprocess.run(command, capture_output=True, text=True, timeout=ASK_SECONDS, check=False)
    except (OSError, subprocess.SubprocessError):
        return Going.STOP
    jobs = {
        tuple(line.split()[1:3]) for line in listed.stdout.splitlines()
    }  # each unit, and what it is to do
    if any((target, "start") in jobs for target in _REBOOTS):
        return Going.REBOOT
    return Going.RESTART if (unit_name(Role.HOST), "restart") in jobs else Going.STOP
