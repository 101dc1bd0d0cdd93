"""How a caller hears of an upload's or a fetch's progress, and the listener that is there by default."""

from collections.abc import Callable
from typing import TypeAlias

Progress: TypeAlias = Callable[[int, int], None]  # bytes done, and bytes in all


def ignore(*_: object) -> None:
    pass
