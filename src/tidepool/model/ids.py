"""Names of things. Node, lab and campus names are unique across a pool."""

from typing import TypeAlias

JobId: TypeAlias = str  # "17", or "17.3" in an array; never reused
HostName: TypeAlias = str
LabName: TypeAlias = str
CampusName: TypeAlias = str
UserName: TypeAlias = str
GroupName: TypeAlias = str  # any text; empty for none
TokenId: TypeAlias = str  # the start of its hash
Address: TypeAlias = str  # "host:port"
Digest: TypeAlias = str  # BLAKE3, in hex
RunId: TypeAlias = str  # random, made when an agent starts, never stored by it
Ticket: TypeAlias = str  # one prepared directory in one run of one agent; it starts at most once

# Ids and names become file names, so whatever comes from outside is held to these.
JOB_ID_PATTERN = r"\A[1-9][0-9]{0,17}(\.(0|[1-9][0-9]{0,8}))?\Z"
NAME_PATTERN = r"\A[A-Za-z0-9][A-Za-z0-9._-]{0,62}\Z"
_ADDRESS_PATTERN = r"\A(?=.{3,128}\Z)[a-z0-9][a-z0-9._+'-]*@[a-z0-9-]+(\.[a-z0-9-]+)*\Z"
USER_PATTERN = f"{NAME_PATTERN}|{_ADDRESS_PATTERN}"
TOKEN_ID_CHARACTERS = 12
DIGEST_PATTERN = r"\A[0-9a-f]{64}\Z"


def submission_of(job: JobId) -> JobId:
    return job.partition(".")[0]


def task_of(job: JobId) -> int:
    return int(job.partition(".")[2] or 0)
