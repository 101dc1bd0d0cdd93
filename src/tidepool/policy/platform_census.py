"""Where in the pool a snapshot could resume."""

from collections import Counter

from tidepool.model.ids import LabName
from tidepool.model.platforms import Platform


class PlatformCensus:
    def __init__(self) -> None:
        self._hosts: Counter[tuple[Platform, LabName]] = Counter()
        self._resuming: dict[Platform, Counter[LabName]] = {}

    def count(self, platform: Platform | None, lab: LabName, change: int) -> None:
        if platform:
            self._hosts[platform, lab] += change
            self._resuming.clear()

    def resuming(self, saved: Platform) -> Counter[LabName]:
        """How many hosts of each lab could resume a snapshot that is bound to that platform."""
        if saved not in self._resuming:
            labs = self._resuming[saved] = Counter()
            for (platform, lab), hosts in self._hosts.items():
                if hosts and not platform.lacks(saved):
                    labs[lab] += hosts
        return self._resuming[saved]
