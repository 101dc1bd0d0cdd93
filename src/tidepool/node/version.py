"""Read at the start, so that a node which is upgraded under its feet still tells what it runs."""

import re
from importlib.metadata import version

VERSION = version("tidepool-cloud")
OLDEST_PEER = "0.5.1"  # the oldest release whose nodes may be in a pool with this one's


def is_too_old(release: str) -> bool:
    """Nodes before 0.5.0 name none."""
    theirs, oldest = (
        [int(part) for part in re.findall("[0-9]{1,9}", each)[:3]] for each in (release, OLDEST_PEER)
    )
    return theirs < oldest


def too_old(name: str) -> str:
    return f"{name} runs a Tidepool older than {OLDEST_PEER}, which cannot work with this pool's. Upgrade it."
