"""Which disk a new generation starts from, when no cluster has a quorum. No I/O.

A broker takes a seat, in the ledger, before it votes, and loses it only after it has stopped voting. Suppose
that a write came after the furthest disk heard from. The first such write was durable on two disks that this
disk names as seats. So once every seat has answered, and if no more than one of them is old or empty, there
was no such write. Of two seats, the first by name can also have gone on alone.
"""

from collections.abc import Collection, Mapping

from msgspec import Struct

from tidepool.model.ids import Address

# Brokers that were given up may go on, and found generations too. Theirs must be the ones to give way.
GENERATIONS_SKIPPED = 1000


class Disk(Struct, frozen=True):
    generation: int  # 0 for SQLite
    revision: int
    seats: dict[Address, str]  # with the brokers' names
    opened: bool  # whether this generation ever took writes
    sequence: int | None = None  # of its last write. Unlike `revision`, the ledger's checksum covers it.


class Rest(Struct, frozen=True):
    id: str  # new each time that the member stops, so that two equal surveys show that nothing moved between
    disk: Disk | None  # None if it is empty or unreadable
    is_copy: bool = False  # its folder was copied, so it may well be old
    etcd: tuple[int, ...] = ()  # its major and minor version; empty from a broker that hands over no ledger
    halted_after: tuple[str, int] | None = None  # the last believed write of `disk`, if it has halted
    newer: int = 0  # the sequence of a ledger that it had set aside, and offers in place of that one
    never_voted: bool = False  # it took a seat and was not promoted, so no write counted on its disk


class Found(Struct, frozen=True):
    source: Address  # of the records
    generation: int
    seats: dict[Address, str]
    rests_on_copies: bool = False  # too few of the disks are originals to be sure of the latest writes
    may_lack_writes: bool = False  # so many were given up that they may have had later ones, or go on


class Wait(Struct, frozen=True):
    reason: str


def decide(
    rests: Mapping[Address, Rest], answering: Collection[Address], without: Collection[str]
) -> Found | Wait:
    """`rests` must all have held at one moment. `without` names brokers that are not to be waited for."""
    disks = {address: rest.disk for address, rest in rests.items() if rest.disk}
    if not disks and any(address not in rests for address in answering):
        return Wait("The ledger has no quorum. Waiting to compare disks with the other brokers.")
    if not disks:
        return Wait("No broker that answers has the ledger on its disk. Start the other brokers.")

    all_have_sequences = all(disk.sequence is not None for disk in disks.values())

    def progress(address: Address) -> tuple[int, int, int, bool, Address]:
        disk = disks[address]
        sequence = (disk.sequence or 0) if all_have_sequences else 0
        return disk.generation, sequence, disk.revision, address in disk.seats, address

    source = max(disks, key=progress)
    best, halted_after = disks[source], rests[source].halted_after
    offers = [
        a for a in best.seats if a in rests and rests[a].newer and rests[a].halted_after == halted_after
    ]
    source = max(offers, key=lambda address: (rests[address].newer, address), default=source)
    seats = {seat: name for seat, name in best.seats.items() if name not in without or seat == source}
    if absent := sorted(name for seat, name in seats.items() if seat not in rests and seat not in answering):
        return Wait(waiting_for(absent))
    if busy := sorted(name for seat, name in seats.items() if seat not in rests):
        return Wait(f"The ledger has no quorum. Waiting to compare disks with {' and '.join(busy)}.")
    empty = sorted(name for seat, name in seats.items() if not (seat in disks or rests[seat].never_voted))
    if best.opened and len(empty) > 1:
        return Wait(
            f"The disks of {' and '.join(empty)} are empty or damaged, so the latest writes may be lost. "
            f"Put one back, or to go on from what is left run {_override(empty)}."
        )
    unsure = sum(name in empty or rests[seat].is_copy for seat, name in seats.items())
    rests_on_copies = unsure >= min(2, len(seats) or 1) if best.opened else rests[source].is_copy
    given_up = len(best.seats) - len(seats)
    first = min(best.seats.values(), default="")
    one_can_write = not best.generation or (len(best.seats) == 2 and first not in seats.values())
    may_lack_writes = given_up > 0 and given_up + len(empty) >= (1 if one_can_write else 2)
    skipped = GENERATIONS_SKIPPED if may_lack_writes and best.generation else 0
    return Found(source, best.generation + 1 + skipped, seats, rests_on_copies, may_lack_writes)


def founder(plan: Found, rests: Mapping[Address, Rest]) -> Address:
    """A cluster admits no etcd older than its founder's. Only seats count, as all see those alike."""
    older = [seat for seat in plan.seats if () < rests[seat].etcd < rests[plan.source].etcd]
    return min(older, key=lambda seat: (rests[seat].etcd, seat), default=plan.source)


def waiting_for(absent: list[str]) -> str:
    return (
        f"The ledger has no quorum, and waits for {' and '.join(absent)}, whose disk may hold the latest "
        "writes. Start what is off, and mend the network to what is cut off: such brokers may still be "
        "serving, and giving them up would split the pool in two. Only if you have made sure that each is "
        f"off and gone for good, run {_override(absent)}."
    )


def _override(names: list[str]) -> str:
    options = " ".join(f"--without {name}" for name in names)
    return f"`tidepool broker recover DIR {options}` on a broker that is left"
