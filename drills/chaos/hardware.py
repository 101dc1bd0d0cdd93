"""What is true of a lent desktop, whether or not an agent runs on it."""

from math import inf

from drills.chaos.disk import Disk, Key
from drills.chaos.layout import Desktop
from drills.chaos.program import State
from tidepool.model.job import Cause


class Hardware:
    def __init__(self, desktop: Desktop, node: str) -> None:
        """`node` is its place on the network, which differs from its name only for a clone."""
        self.desktop = desktop
        self.former_desktops: list[Desktop] = []
        self.node = node
        self.disk = Disk()
        self.in_memory: dict[Key, State] = {}
        self.port: object = None  # what answers its peers, while its agent runs
        self.controller = ""  # that last served it
        self.is_dialable = desktop.dialable
        self.is_lent = True
        self.is_revoked = False
        self.checks_late = False  # its copies, after it has greeted its controller
        self.trouble: Cause | None = None  # how every start on it fails
        self.declines = self.fails_restores = False  # of snapshots
        self.has_been_broken = False  # so that it may be benched
        self.silent_until = -inf  # through a fault
        self.leaves_since = self.left_at = inf  # in good order, until it is back
        self.reclaimed_at = inf
        self.cleared_at = -inf  # when its owner last wanted jobs or drafts gone at once
