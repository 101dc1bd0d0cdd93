"""How a job offers a safe point, and whether all that it has written by then would be saved."""

from tidepool.host.runtime.interface import OutputPositions


class Declined(Exception):
    """A checkpoint at this safe point might be wrong. The text says why, to the job's owner."""

    def __init__(self, reason: str, output: OutputPositions | None = None) -> None:
        super().__init__(reason)
        self.output = output  # so far, which may still be uploaded
