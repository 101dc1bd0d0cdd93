"""A namespace is the unit of ownership and collection: one job's output and results, or one upload of inputs.

Neither a job's id nor an upload's number is ever reused. So once the ledger has let a namespace go, that
stays true, and a broker may delete it however late it hears (rule 14).
"""

import re
from enum import StrEnum
from typing import NamedTuple, Self

from msgspec import Struct

from tidepool.model.ids import JOB_ID_PATTERN, USER_PATTERN, Digest, JobId, UserName


class Section(StrEnum):
    JOBS = "jobs"
    INPUTS = "inputs"
    LEDGER = "ledger"  # one cold file, which belongs to no user


_is_user = re.compile(USER_PATTERN).match
_is_numbered_digest = re.compile(r"\A[0-9]{1,18}-[0-9a-f]{64}\Z").match
_IS_NAME = {
    Section.JOBS: re.compile(JOB_ID_PATTERN).match,
    Section.INPUTS: _is_numbered_digest,
    Section.LEDGER: _is_numbered_digest,
}


class Namespace(Struct, frozen=True, array_like=True, gc=False):
    user: UserName
    section: Section
    name: str

    def __post_init__(self) -> None:
        if not (_is_user(self.user) and _IS_NAME[self.section](self.name)):
            raise ValueError("that is not the name of a namespace")

    def __str__(self) -> str:
        return f"{self.user}/{self.section}/{self.name}"

    @classmethod
    def of_job(cls, user: UserName, job: JobId) -> Self:
        return cls(user, Section.JOBS, job)

    @classmethod
    def of_inputs(cls, user: UserName, bundle: Digest, number: int) -> Self:
        return cls(user, Section.INPUTS, f"{number}-{bundle}")

    @classmethod
    def of_ledger_file(cls, name: str) -> Self:
        return cls("tidepool", Section.LEDGER, name)

    @property
    def upload(self) -> tuple[Digest, int]:
        """The digest and the number of a namespace of inputs, or of a ledger's file."""
        number, _, bundle = self.name.partition("-")
        return bundle, int(number)


class Write(NamedTuple):
    """Some blobs of one namespace, by name."""

    namespace: Namespace
    blobs: dict[Digest, bytes]

    @property
    def size(self) -> int:
        return sum(map(len, self.blobs.values()))
