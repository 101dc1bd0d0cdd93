"""Reads this machine's `Hardware`. Only root may read the firmware's numbers."""

from contextlib import suppress
from pathlib import Path

from blake3 import blake3

from tidepool.model.hardware import MAX_CARDS, Hardware

SYS = Path("/sys")
_PERMANENT = "0"  # a card's own address, and not one that was set or drawn at random


def this_machine() -> Hardware:
    numbers = (_read(SYS / "class/dmi/id" / name) for name in ("product_uuid", "board_serial"))
    cards = (
        _digest(_read(card / "address"))
        for card in SYS.glob("class/net/*")
        # Not a dock or a dongle, which goes from one machine to the next.
        if (card / "device/subsystem").resolve().name in ("pci", "virtio", "vmbus")
        and _read(card / "addr_assign_type") == _PERMANENT
    )
    return Hardware(_digest("\n".join(numbers)), tuple(sorted(cards))[:MAX_CARDS])


def tag_of(hardware: Hardware, digits: int = 6) -> str:
    """Tells machines that have one name apart."""
    return _digest(repr((hardware.board, hardware.cards)))[:digits]


def _read(path: Path) -> str:
    with suppress(OSError):
        return path.read_text("latin-1").strip().lower()
    return ""


def _digest(text: str) -> str:
    return blake3(text.encode()).hexdigest(8)
