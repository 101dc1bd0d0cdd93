"""Files that a job's submitter did not send. The job sees a placeholder for each, and may not use it."""

from typing import NamedTuple

LIST = ".tidepool-unsent"  # among the inputs: `Unsent`s, in MessagePack
MOST_UNSENT = 500_000
OUTSIDE = ".tidepool-outside"  # likewise an `Outside`, if the job has `folders`
SOUGHT = ".tidepool-sought"  # the host writes it: paths in `unlisted` folders, each ended by a zero byte
MOST_WIRES = 10_000  # each lengthens the pause for a snapshot
MOST_OUTSIDE = 800  # bubblewrap makes each, and takes 9,000 words in all
MOST_ADDED = 800
SYSTEM_FOLDERS = (  # where people add files
    *("/etc", "/etc/opt", "/etc/default", "/etc/xdg", "/usr", "/usr/share", "/usr/local", "/usr/local/etc"),
    *("/usr/local/bin", "/usr/local/sbin", "/usr/local/lib", "/usr/local/share", "/usr/local/src"),
    *("/var/lib", "/var/cache", "/var/db", "/var/log", "/var/spool"),
)
MARK = 560_656_065  # the nanoseconds of a placeholder's time, by which any host knows it
WIRE_MARK = MARK + 1  # likewise, of the empty folder under a tripwire


class Unsent(NamedTuple):
    path: bytes  # in the job's directory, or from / if it is in scratch
    mode: int  # with its type, which is a file's, a folder's or a link's
    size: int
    modified: int  # in seconds
    target: bytes = b""
    is_wire: bool = False  # for a folder whose names were not sent. No job may look at it.


class Outside(NamedTuple):
    """Names in none of the job's `folders`. Each tripwire has whether it is a folder."""

    wires: dict[str, bool]
    links: dict[str, bytes]
    added: dict[str, bool]  # tripwires in `SYSTEM_FOLDERS`
