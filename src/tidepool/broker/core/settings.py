"""What the shell hands the core besides the ledger: its settings and the time."""

from dataclasses import dataclass

from tidepool.model.limits import DEFAULT_MAX_QUEUED, DEFAULT_QUOTA_BYTES, SMALL_QUEUE, USER_SHARE_OF_QUEUE


@dataclass(frozen=True)
class Settings:
    max_queued: int = DEFAULT_MAX_QUEUED  # held jobs count too
    default_quota: int = DEFAULT_QUOTA_BYTES
    version: str = ""
    controller_grace_seconds: float = 2.0  # for the other controllers, once the first has connected
    last_controller_seconds: float = 0.5  # once all but one have; it may have died with the last leader
    lagging_grace_seconds: float = 10.0  # the longest that our own lag draws that out
    homecoming_seconds: float = 30.0  # before a campus returns to its own controller
    astray_seconds: float = (
        20.0  # before a campus goes to another controller, on which its hosts keep calling
    )
    out_of_reach_seconds: float = 3600.0  # before its own is tried again, unless that reconnects
    restore_grace_seconds: float = 3.0  # for a waiting restore to take an opening
    hand_back_seconds: float = 1.0  # before a campus is offered a kind of job that it handed back
    inputs_pin_seconds: float = 3600.0  # for an upload to be named by a submission
    volume_jobs: int = 64  # dormant jobs to a volume; all their rows must fit in one write

    @property
    def max_queued_per_user(self) -> int:
        return max(SMALL_QUEUE, int(self.max_queued * USER_SHARE_OF_QUEUE))


@dataclass
class Clock:
    now: float  # monotonic
    wall: float  # for people only
