"""Errors that a user or a peer can cause. Our own bugs are ordinary exceptions."""

from enum import StrEnum

UNEXPECTED = "Unexpected error"  # in a node's log, of a bug that cost one job something and spared the node


class Code(StrEnum):
    INVALID = "invalid"
    UNAUTHENTICATED = "unauthenticated"
    FORBIDDEN = "forbidden"
    NOT_FOUND = "not_found"
    CONFLICT = "conflict"
    TOO_LARGE = "too_large"
    OVER_QUOTA = "over_quota"
    OVERLOADED = "overloaded"
    UNAVAILABLE = "unavailable"  # the outcome is unknown; the request may be repeated
    UNKNOWN_FORMAT = "unknown_format"
    UNFIT_MACHINE = "unfit_machine"  # something must be installed or configured first


class Subcode(StrEnum):
    """Of the errors that a program must tell from others with their code."""

    OUTPUT_LOST = "output_lost"
    INPUTS_GONE = "inputs_gone"
    SOURCES_UNKNOWN = "sources_unknown"  # of files that a rerun may drop
    ORIGIN_REFUSED = "origin_refused"  # no administrator has allowed the address
    NOT_RUNNING = "not_running"  # the job is between instances, or over
    NO_ANSWER = "no_answer"  # from a job's host, which may yet give one
    NO_FILE = "no_file"  # in a running job's folders
    BROKER_RETIRED = "broker_retired"
    NAME_TAKEN = "name_taken"  # by another machine
    NAME_IN_USE = "name_in_use"  # by a host that is in touch, or was a moment ago


class TidepoolError(Exception):
    """`message` is written for the person who can fix it, and names the remedy."""

    def __init__(self, code: Code, message: str, subcode: str = "", next_offset: int | None = None) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.subcode = subcode
        self.next_offset = next_offset  # where output goes on after a loss

    def __str__(self) -> str:
        return self.message
