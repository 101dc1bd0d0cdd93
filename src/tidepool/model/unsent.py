"""Files that a job's submitter did not send. The job sees a placeholder for each, and may not use it."""

from typing import NamedTuple

LIST = ".tidepool-unsent"  # among the inputs: `Unsent`s, in MessagePack
MOST_UNSENT = 500_000
MARK = 560_656_065  # the nanoseconds of a placeholder's time, by which any host knows it


class Unsent(NamedTuple):
    path: bytes  # in the job's directory
    mode: int  # with its type, which is a file's or a folder's
    size: int
    modified: int  # in seconds
