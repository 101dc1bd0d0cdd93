"""How much of a ledger a broker understands. See `broker/core/old_brokers.py`."""

from enum import IntEnum


class Level(IntEnum):
    """Add one with each release that writes something which the last must not be given."""

    V0_5 = 0
    V0_6 = 1
    AFTER_0_6 = 2


OWN_LEVEL = max(Level)
