"""What stays the same when a machine is imaged afresh, and differs between machines with one image."""

from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

MAX_CARDS = 8
_Digest = Annotated[str, Meta(max_length=32)]
_Address = Annotated[str, Meta(pattern="^[0-9a-f]{2}(:[0-9a-f]{2}){5}$")]
Cards: TypeAlias = Annotated[tuple[_Address, ...], Meta(max_length=MAX_CARDS)]  # for Wake-on-LAN


class Hardware(Struct, frozen=True):
    board: _Digest  # of the firmware's serial numbers, which on cheap boards are all alike
    cards: Annotated[tuple[_Digest, ...], Meta(max_length=MAX_CARDS)] = ()  # of built-in network cards

    def is_same_as(self, other: "Hardware") -> bool:
        """A card may be added, or have no driver in another image."""
        has_other_cards = self.cards and other.cards and set(self.cards).isdisjoint(other.cards)
        return self.board == other.board and not has_other_cards
