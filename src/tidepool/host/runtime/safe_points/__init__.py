"""How a job offers a safe point, and whether all that it has written by then would be saved."""


class Declined(Exception):
    """A checkpoint at this safe point might be wrong. The text says why, to the job's owner."""
