"""Cancellations and revocations. Controllers keep the latest, so that an older ledger cannot undo them."""

from enum import StrEnum

from msgspec import Struct, field

KEPT_WITHDRAWALS = 4_000


class Withdrawn(StrEnum):
    JOB = "job"  # named USER/ID, and then as in `broker/core/cancellations.py`
    MEMBER = "member"
    JOIN_TOKEN = "join"  # by its hash
    USER_TOKENS = "tokens"
    ADMIN_ROLE = "admin"
    CONTROLLER_JOINED = "joined"  # named CAMPUS/NAME. It withdraws nothing, but a review must wait for it.


class Withdrawal(Struct, frozen=True, array_like=True):
    """Signed by a broker. Numbers may skip, so each names the one before it, and a gap shows."""

    number: int
    kind: Withdrawn
    name: str
    mac: str = field(name="seal")
    after: int = 0
