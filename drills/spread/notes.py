"""What one machine writes down while it plays its part: one JSON object a line, in ADDRESS.jsonl."""

from pathlib import Path
from typing import TypeAlias

import msgspec
from msgspec import Struct

from drills.history.testimony import Printed, Survey
from drills.record import Crash, Entry
from drills.spread import steps


class Imposed(Entry, frozen=True):
    """This machine's part in the beginning or the end of an outage. A restarted machine repeats itself."""

    outage: int  # its place in the trace
    begins: bool
    nodes: tuple[str, ...]


class Crossed(Entry, frozen=True):
    """Bytes to and from machines of other campuses, since the last such note."""

    sent: int
    received: int


class Spent(Struct, frozen=True):
    cpu_seconds: float  # since it started
    memory: int  # resident


class Usage(Entry, frozen=True):
    idle: int  # the machine's clock ticks so far
    total: int
    memory: int  # in use by everything on it, without what the kernel could take back
    disk: int
    servers: dict[str, Spent]  # a broker's children are NAME-ledger and NAME-vault
    stolen: int = 0  # of the ticks, by the machine's own host
    disk_busy: float = 0.0  # seconds so far in which its busiest disk had a request
    written: int = 0  # to that disk so far
    sent: int = 0  # so far, by its busiest network device but loopback


class Outside(Entry, frozen=True):
    """One run of a class's program with no pool."""

    kind: str
    useful: float  # the share of its time that it computed


Note: TypeAlias = Imposed | Crossed | Usage | Outside | Survey | Printed | Crash


class Notebook:
    """Any thread may write. Each note is one append, so a machine that is cut down leaves whole lines."""

    def __init__(self, folder: Path, address: str) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        path = folder / f"{address}.jsonl"
        self._file = path.open("ab", buffering=0)
        self._steps = (folder / f"{address}{steps.SUFFIX}").open("ab", buffering=0)
        self.earlier = _read(path)  # written before a power cut

    def write(self, note: Note) -> None:
        self._file.write(msgspec.json.encode(note) + b"\n")

    def copy_steps(self, source: Path) -> None:
        """Those that are new."""
        with source.open("rb") as file:
            file.seek(self._steps.tell())
            lines, newline, _ = file.read().rpartition(b"\n")
        self._steps.write(lines + newline)

    def close(self) -> None:
        self._steps.close()
        self._file.close()


def read_notes(folder: Path) -> dict[str, list[Note]]:
    """By address."""
    return {file.stem: _read(file) for file in sorted(folder.glob("*.jsonl"))}


def _read(file: Path) -> list[Note]:
    return msgspec.json.Decoder(Note).decode_lines(file.read_bytes())
