"""Finds out why the agent was told to stop."""

from contextlib import suppress
from pathlib import Path

from tidepool.host.core.events import Going
from tidepool.model.views import Role
from tidepool.node.folder import Layout
from tidepool.node.service import unit_name

SYSTEMDS_JOBS = Path("/run/tidepool-host.jobs")  # the service lists them there, just before its SIGTERM
_REBOOTS = frozenset({"reboot.target", "kexec.target", "soft-reboot.target"})


def why_stopping(folder: Path) -> Going:
    """Blocks."""
    with suppress(OSError):
        Layout(folder).rebooting.unlink()
        return Going.REBOOT
    try:
        lines = SYSTEMDS_JOBS.read_text().splitlines()
    except OSError:
        return Going.STOP
    jobs = {tuple(line.split()[1:3]) for line in lines}  # each unit, and what it is to do
    if any((target, "start") in jobs for target in _REBOOTS):
        return Going.REBOOT
    return Going.RESTART if (unit_name(Role.HOST), "restart") in jobs else Going.STOP
