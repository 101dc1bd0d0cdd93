"""Adds what the machines noted to the client's record, which can then be read like any drill's."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
from msgspec import structs

from drills import trace
from drills.history.testimony import Printed, Stored, Survey
from drills.record import RECORD_FILE, Begin, Crash, End, Event, Fault, Lent, Links, only, read_record
from drills.spread.kit import Kit
from drills.spread.notes import Crossed, Imposed, Note
from drills.spread.steps import Step, What

_SURVEYS_FILE = "witness-disks.jsonl"
_SPOOLS_FILE = "witness-spools.jsonl"
_STORED_FILE = "witness-stored.jsonl"
_MERGED = (Fault, Lent, Links, Crash)


def merge(
    kit: Kit, folder: Path, notes: dict[str, list[Note]], outside: list[Fault], steps: Iterable[Step] = ()
) -> None:
    """`outside` has the faults that no player imposed. Merging again replaces the last merge."""
    own: list[Event] = [each for each in read_record(folder) if not isinstance(each, _MERGED)]
    (begin,), (end,) = only(Begin, own), only(End, own)
    faults = sorted([*_faults(kit, notes), *outside], key=lambda fault: fault.at)
    everything = list(itertools.chain.from_iterable(notes.values()))
    crashes = [note for note in everything if isinstance(note, Crash)]
    added: list[Event] = [*faults, *_lent(begin, faults), *_links(kit, notes), *crashes]
    events = own + [event for event in added if begin.at <= event.at < end.at]
    encoder = msgspec.json.Encoder()
    (folder / RECORD_FILE).write_bytes(encoder.encode_lines(sorted(events, key=lambda event: event.at)))
    surveys = (note for note in everything if isinstance(note, Survey))
    (folder / _SURVEYS_FILE).write_bytes(encoder.encode_lines(surveys))
    stored = (Stored(s.host, s.job, s.number, int(s.detail), at=s.at) for s in steps if s.what is What.STORED)
    (folder / _STORED_FILE).write_bytes(encoder.encode_lines(stored))
    (folder / _SPOOLS_FILE).write_bytes(encoder.encode_lines(_printed(everything)))


def _printed(notes: list[Note]) -> Iterator[Printed]:
    """A line that a draft carried to another machine belongs to the instance that had it first."""
    numbers: dict[tuple[str, int], int] = {}
    seen: set[str] = set()
    for note in sorted((note for note in notes if isinstance(note, Printed)), key=lambda note: note.at):
        if new := [line for line in note.text.splitlines(keepends=True) if line not in seen]:
            seen.update(new)
            number = numbers.setdefault((note.host, note.file), len(numbers))
            yield structs.replace(note, file=number, text="".join(new))


def _faults(kit: Kit, notes: dict[str, list[Note]]) -> Iterator[Fault]:
    """An outage lasts from when the first machine began it until the last had ended it."""
    parts: defaultdict[tuple[int, bool], dict[str, Imposed]] = defaultdict(dict)
    for address, own in notes.items():
        for note in own:
            if isinstance(note, Imposed):
                parts[note.outage, note.begins].setdefault(address, note)
    for number, outage in enumerate(trace.outages(kit.scenario, kit.seed)):
        beginnings, ends = parts[number, True].values(), parts[number, False].values()
        nodes = tuple(node for part in beginnings for node in part.nodes)
        if beginnings:
            yield Fault(True, outage.action, outage.cause, nodes, at=min(part.at for part in beginnings))
        if ends:
            yield Fault(False, outage.action, outage.cause, nodes, at=max(part.at for part in ends))


def _lent(begin: Begin, faults: list[Fault]) -> Iterator[Lent]:
    slots = {node.name: node.slots for node in begin.nodes}
    under = dict.fromkeys(slots, 0)
    yield Lent(sum(slots.values()), at=begin.at)
    for fault in faults:
        for node in fault.nodes:
            under[node] += 1 if fault.begins else -1
        yield Lent(sum(slots[node] for node, count in under.items() if not count), at=fault.at)


def _links(kit: Kit, notes: dict[str, list[Note]]) -> Iterator[Links]:
    homes = kit.homes()
    campus_of = {homes[node.name]: node.campus for node in kit.scenario.nodes()}
    readings = [
        (math.floor(note.at), campus_of[address], note)
        for address, own in notes.items()
        for note in own
        if isinstance(note, Crossed)
    ]
    totals = dict.fromkeys(campus_of.values(), (0, 0))
    for second, same in itertools.groupby(sorted(readings, key=lambda each: each[0]), lambda each: each[0]):
        for _, campus, note in same:
            totals[campus] = totals[campus][0] + note.sent, totals[campus][1] + note.received
        yield Links(dict(totals), at=second)
