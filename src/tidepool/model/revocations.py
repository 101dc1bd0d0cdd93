"""Revocations of access, and of jobs. Controllers keep the latest, so that an older ledger cannot undo them.

Stored and sent, they have their first name, withdrawals.
"""

from enum import StrEnum

from msgspec import Struct, field

KEPT_REVOCATIONS = 4_000
EVERYONE = "*"  # in place of a user


class Revoked(StrEnum):
    """Add no kind: a controller that is not yet upgraded would drop its link."""

    JOB = "job"  # named USER/ID, and then as in `broker/core/recovery/cancellations.py`
    MEMBER = "member"  # NAME; or NAME ENROLMENT CAMPUS LAB, for a host's keys from before that enrolment
    # Any one, by its hash; or who has joined by one: a controller's CAMPUS/NAME, or a host's NAME CAMPUS LAB.
    TOKEN = "join"
    USER_TOKENS = "tokens"  # USER; or a `Dataset` in JSON, which has lost some campuses or its group
    ADMIN_ROLE = "admin"


def names_a_dataset(name: str) -> bool:
    return name.startswith("{")


class Revocation(Struct, frozen=True, array_like=True):
    """Signed by a broker. Numbers may skip, so each names the one before it, and a gap shows."""

    number: int
    kind: Revoked
    name: str
    mac: str = field(name="seal")  # AFTER/MAC, since an older controller would not keep another field

    @property
    def is_of_a_dataset(self) -> bool:
        """Earlier releases take it for an unknown user's."""
        return self.kind is Revoked.USER_TOKENS and names_a_dataset(self.name)

    @property
    def named_before(self) -> str:
        """Empty in those of earlier releases."""
        return self.mac.rpartition("/")[0]

    @property
    def after(self) -> int:
        """Only for one that has been verified."""
        return int(self.named_before or self.number - 1)
