"""Rests a host that fails to start jobs, for longer each time. The next job that it gets is its probe."""

from tidepool.model.fleet import FAILED_A_START
from tidepool.site.fleet import Host

FIRST_REST_SECONDS = 15.0
LONGEST_REST_SECONDS = 3600.0


class Bench:
    def __init__(self) -> None:
        self._strikes: dict[Host, int] = {}
        self._resting: dict[Host, tuple[float, str]] = {}
        self.changed: dict[Host, None] = {}

    def strike(self, host: Host, why: str, now: float) -> None:
        if not host.local or host in self._resting:
            return
        strikes = self._strikes[host] = self._strikes.get(host, 0) + 1
        rest = min(FIRST_REST_SECONDS * 2 ** min(strikes - 1, 20), LONGEST_REST_SECONDS)
        self._resting[host] = (now + rest, f"{FAILED_A_START}: {why}")
        self.changed[host] = None

    def pardon(self, host: Host) -> None:
        self._strikes.pop(host, None)
        if self._resting.pop(host, None):
            self.changed[host] = None

    def reason(self, host: Host) -> str | None:
        return self._resting[host][1] if host in self._resting else None

    def release_rested(self, now: float) -> None:
        for host in [host for host, (until, _) in self._resting.items() if until <= now]:
            del self._resting[host]
            self.changed[host] = None
