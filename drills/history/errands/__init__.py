"""What the witness also does in some scenarios, because a scenario file has no words for it."""

from collections.abc import Callable, Coroutine
from typing import Any

from drills.history.errands.backups import take_backups
from drills.history.errands.deposing import cut_off_leaders
from drills.history.errands.hosts import age_certificates, drain_labs, limit_hosts
from drills.history.errands.scene import Scene

__all__ = ["ERRANDS", "Scene"]

ERRANDS: dict[str, list[Callable[[Scene], Coroutine[Any, Any, None]]]] = {
    "promises-deposed": [cut_off_leaders],
    "promises-upkeep": [drain_labs, limit_hosts, age_certificates, take_backups],
}
