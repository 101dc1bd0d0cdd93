"""Shares the uplink with the brokers: books the rate that they ask, and tells what is left for vaults."""

from math import ceil, inf

from tidepool.policy.bandwidth import Flow, LinkScheduler, Priority
from tidepool.policy.links import Duplex, Link

STEPS = 10  # of the budget, so that few changes are worth a message
HOLD_SECONDS = 0.25  # a rise shows at once, and a fall only this long after the last change


class UplinkGauge:
    def __init__(self, uplink: Duplex, links: LinkScheduler) -> None:
        self._uplink = uplink
        self._links = links
        self._changed_at = -inf
        self._reserved: list[Flow] = []
        self.granted = (0, 0)  # bytes a second, out and in
        self.lent = 0.0  # of each direction, to other campuses whose transfers are relayed here
        self.next_wake = inf

    def reserve(self, rates: tuple[int, int]) -> None:
        """Out and in, ahead of all else."""
        while self._reserved:
            self._links.close(self._reserved.pop())
        for link, rate in zip((self._uplink.outward, self._uplink.inward), rates, strict=True):
            if rate:
                flow = Flow([link], 0, Priority.RESTORE, -inf)
                flow.ceiling, flow.is_small, flow.bypasses_vault = float(rate), False, True
                self._reserved.append(self._links.request(flow))

    def has_moved(self, now: float) -> bool:
        shown = actual = (self._read(self._uplink.outward), self._read(self._uplink.inward))
        if now < self._changed_at + HOLD_SECONDS:
            shown = (max(actual[0], self.granted[0]), max(actual[1], self.granted[1]))
        if moved := shown != self.granted:
            self.granted, self._changed_at = shown, now
        self.next_wake = inf if shown == actual else self._changed_at + HOLD_SECONDS
        return moved

    def _read(self, link: Link) -> int:
        if not link.granted:
            return int(self.lent)
        rate = sum(flow.rate for flow in self._links.moving(link) if flow.bypasses_vault)
        return int(self.lent + ceil(rate / link.budget * STEPS) * link.budget / STEPS)
