"""Files that a job's submitter did not send. The job sees a placeholder for each, and may not use it."""

from collections.abc import Sequence
from typing import NamedTuple

LIST = ".tidepool-unsent"  # among the inputs: `Unsent`s, in MessagePack
MOST_UNSENT = 500_000
OUTSIDE = ".tidepool-outside"  # likewise an `Outside`, if the job has `folders`
WIRES = "/run/tidepool-wires"  # has a link for each tripwire, named by its number
MOST_WIRES = MOST_LINKS = MOST_DECOYS = 400  # bubblewrap makes each, and takes 9,000 words in all
MOST_ADDED = 800
SYSTEM_FOLDERS = (  # where people add files
    *("/etc", "/etc/opt", "/etc/default", "/etc/xdg", "/usr", "/usr/share", "/usr/local", "/usr/local/etc"),
    *("/usr/local/bin", "/usr/local/sbin", "/usr/local/lib", "/usr/local/share", "/usr/local/src"),
    *("/var/lib", "/var/cache", "/var/db", "/var/log", "/var/spool"),
)
MARK = 560_656_065  # the nanoseconds of a placeholder's time, by which any host knows it


class Unsent(NamedTuple):
    path: bytes  # in the job's directory, or from / if it is in scratch
    mode: int  # with its type, which is a file's, a folder's or a link's
    size: int
    modified: int  # in seconds
    target: bytes = b""


class Outside(NamedTuple):
    """A folder whose names were not sent is a link to a tripwire, which no job may follow."""

    wires: list[bytes]  # the folder that each stands for
    links: dict[str, bytes]  # the targets of those that are in none of the job's `folders`
    decoys: list[bytes]  # the folders that get a `DECOY`, for programs that follow no link
    added: Sequence[tuple[str, int]] = ()  # names in `SYSTEM_FOLDERS`, each with its wire
