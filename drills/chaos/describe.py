"""Messages and records in few enough words for a trace to be read."""

from msgspec import Struct
from msgspec.structs import fields

from tidepool.model.job import Checkpoint, Output, Placement

_DULL = frozenset(
    {
        "user",
        "command",
        "needs",
        "spec",
        "mac",
        "receipts",
        "results",
        "at",
        "address",
        "total",
        "free",
        "pause_seconds",
    }
)


def describe(value: object) -> str:
    match value:
        case Checkpoint():
            return f"#{value.number}/e{value.epoch}"
        case Placement():
            return f"{value.host}/{value.ticket}/e{value.epoch}"
        case Output():
            return f"{value.stdout.length}B"
        case Struct():
            shown = (
                f"{field.name}={describe(content)}"
                for field in fields(value)
                if (content := getattr(value, field.name)) != field.default
                and content is not None
                and field.name not in _DULL
            )
            return f"{type(value).__name__}({' '.join(shown)})"
        case tuple() | list():
            return f"[{' '.join(map(describe, value))}]"
        case float():
            return f"{value:.2f}"
    return str(value)
