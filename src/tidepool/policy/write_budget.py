"""What a campus's hosts may write to their disks, all together.

Whole copies, for new jobs and lost holders, cannot be put off. Saves share what those leave.
"""

from tidepool.policy.links import Link
from tidepool.policy.timetable import DAY

PLANNED_SHARE = 0.9  # the rest is for inputs and replicas
LEAST_SAVES_SHARE = 0.1
LOG_UPKEEP = 1.25  # bytes written for each that has changed
BUSIEST_HOST = 1.6  # times the average, past which a host is given no new copies


class WriteBudget:
    def __init__(self, daily: int) -> None:
        self.daily = daily  # bytes a host, on average
        self.saves = Link("disks", daily / DAY)
        self.whole_copies = Link("disks", daily / DAY)  # its weight is in bytes a second
        self.is_spent = False  # on whole copies alone

    @property
    def most_daily(self) -> float:
        return BUSIEST_HOST * self.daily

    def refit(self, hosts: int) -> None:
        rate = max(1, hosts) * self.daily / DAY
        left = max(PLANNED_SHARE * rate - self.whole_copies.weight, LEAST_SAVES_SHARE * rate)
        self.is_spent = self.whole_copies.weight > rate
        self.saves.budget = left / LOG_UPKEEP

    def for_saves_on(self, written: int) -> float:
        """Bytes a second, on a host that has written so much in the last day.

        Saves keep their share of any excess, since rarer ones cannot spare a disk that its own jobs wear out.
        """
        excess = written - self.most_daily
        left = -excess / (self.most_daily - self.daily)
        return self.daily / DAY * min(1.0, max(LEAST_SAVES_SHARE * max(1.0, excess / self.daily), left))
