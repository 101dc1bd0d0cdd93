"""Tells which hosts have gone quiet, without blaming them for time that the listener itself lost."""

from tidepool.model.host_messages import SILENCE_SECONDS
from tidepool.model.ids import HostName

CHECK_SECONDS = 0.2
LAG_SECONDS = 1.0


class Liveness:
    def __init__(self, now: float) -> None:
        self._deadlines: dict[HostName, float] = {}
        self._checked = now

    def expect(self, host: HostName, within: float, now: float) -> None:
        self._deadlines[host] = now + within + SILENCE_SECONDS

    def forget(self, host: HostName) -> None:
        self._deadlines.pop(host, None)

    def lagged(self, now: float) -> bool:
        """Whether the last check is so long ago that unread beats may be waiting."""
        return now - self._checked > LAG_SECONDS

    def check(self, now: float) -> list[HostName]:
        """The hosts that have fallen silent since the last check. Call it every `CHECK_SECONDS`."""
        if self.lagged(now):
            lost = now - self._checked
            self._deadlines = {host: deadline + lost for host, deadline in self._deadlines.items()}
        self._checked = now
        silent = [host for host, deadline in self._deadlines.items() if deadline < now]
        for host in silent:
            del self._deadlines[host]
        return silent
