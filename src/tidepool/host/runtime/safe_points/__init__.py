"""How a job offers a safe point, and whether all that it has written by then would be saved."""

import platform
import re

from tidepool.host.runtime.interface import Declined as Declined
from tidepool.model.spec import FEATURES, RESTART_FILES, SNAPSHOTS

RESTART_FILES_LINUX = (5, 19)  # before it, a signal could have a rename that was being held made twice


def offered_features() -> tuple[str, ...]:
    is_recent = tuple(map(int, re.findall(r"\d+", platform.release())[:2])) >= RESTART_FILES_LINUX
    return tuple(name for name in FEATURES if name != SNAPSHOTS and (is_recent or name != RESTART_FILES))
