"""A second reader of the copy store, written from docs/formats/copy-store.md.

python -m drills.history.disks HOST_DIR... prints a survey of each host, for a witness-*.jsonl.
"""

import json
import os
import struct
import time
from collections.abc import Iterator
from contextlib import suppress
from itertools import groupby
from pathlib import Path
from typing import Any

import click
import msgspec
import numpy as np
import zstandard
from blake3 import blake3

from drills.history.testimony import Copy, Heads, Survey
from drills.jobs.standard import HEAD_MARK, STATE

PAGE = 4096
_NAME, _SLOTS = struct.Struct("<32sH"), struct.Struct("<16I")


class Damage(Exception):
    pass


def survey(host: str, folder: Path, job: str | None = None) -> Survey:
    """The host may be running. Damage counts only if the job's records are the same before and after."""
    sent, store = time.time(), folder / "data" / "copies"
    copies = [copy for each in sorted(store.glob(f"jobs/{job or '*'}")) for copy in _settled_copies(each)]
    return Survey(sent, host, job, copies)


def _settled_copies(folder: Path) -> list[Copy]:
    while True:
        if (records := _records(folder)) != _records(folder):
            continue
        copies = [_read_copy(folder, name, record) for name, record in records.items()]
        if not any(copy.problem for copy in copies) or records == _records(folder):
            return copies


def _records(folder: Path) -> dict[str, bytes]:
    records = {}
    with suppress(FileNotFoundError):
        for name in sorted(os.listdir(folder)):
            if name.endswith(".version"):
                with suppress(FileNotFoundError):
                    records[name.removesuffix(".version")] = (folder / name).read_bytes()
    return records


def _read_copy(folder: Path, name: str, record: bytes) -> Copy:
    number = int(name.split("-")[1])
    try:
        if blake3(record[32:]).digest() != record[:32]:
            raise Damage("its record fails its checksum")
        manifest, slots, *homes = msgspec.msgpack.decode(record[32:])
        if not homes:  # format 2
            slots = np.frombuffer(zstandard.decompress(slots), "<u4").cumsum(dtype="<u4").tobytes()
        _, job, epoch, own_number, extra, entries, _, names = msgspec.msgpack.decode(manifest)
        if (job, f"{epoch}-{own_number}-{blake3(manifest).hexdigest()}") != (folder.name, name):
            raise Damage("its manifest is not the one that its name promises")
        first_pages, marked = [], list[bytes]()
        for block in _verified_blocks(folder / "pages", names, slots):
            first_pages.append(block[:PAGE])
            marked += _marked_heads(block)
    except (Damage, FileNotFoundError) as damage:
        return Copy(folder.name, number, str(damage))
    stdout, stderr, *platform = msgspec.msgpack.decode(extra)
    if any(entry[:2] == [1, b"memory"] for entry in entries) and platform:
        chain = next((head.hex() for head in marked if any(head)), None)
    else:  # after exit 85 a snapshot has no memory, and its state is in work/
        chain = _chain(entries, first_pages, 2 if platform else 1)
    return Copy(job, number, "", msgspec.convert((stdout, stderr), Heads), chain, epoch)


def _verified_blocks(file: Path, names: bytes, slots: bytes) -> Iterator[bytes]:
    if len(names) // _NAME.size != len(slots) // _SLOTS.size:
        raise Damage("its table does not fit its manifest")
    rows = zip(_NAME.iter_unpack(names), _SLOTS.iter_unpack(slots), strict=True)
    with file.open("rb") as pages:
        for row, ((digest, mask), places) in enumerate(rows):
            if mask != sum(1 << page for page, slot in enumerate(places) if slot):
                raise Damage(f"block {row} has other pages than its mask says")
            content = b"".join(os.pread(pages.fileno(), size, offset) for offset, size in _extents(places))
            if blake3(content).digest() != digest:
                raise Damage(f"block {row} fails its hash")
            yield content


def _extents(places: tuple[int, ...]) -> Iterator[tuple[int, int]]:
    """Neighbouring slots are read together, or a large copy changes faster than it can be read."""
    for _, run in groupby(enumerate(filter(None, places)), lambda pair: pair[1] - pair[0]):
        slots = [slot for _, slot in run]
        yield slots[0] * PAGE, len(slots) * PAGE


def _marked_heads(block: bytes) -> Iterator[bytes]:
    for at in range(0, len(block), PAGE):
        if block[at : at + 8] == HEAD_MARK == block[at + PAGE - 8 : at + PAGE]:
            yield block[at + 8 : at + 16]


def _chain(entries: list[list[Any]], first_pages: list[bytes], at_depth: int) -> str | None:
    row = 0
    for depth, name, _, _, _, _, rows, *_ in entries:
        if (depth, name) == (at_depth, STATE.name.encode()):
            return str(json.loads(first_pages[row])[1])
        row += rows
    return None


@click.command()
@click.argument("folders", metavar="HOST_DIR...", nargs=-1, type=click.Path(exists=True, path_type=Path))
def main(folders: tuple[Path, ...]) -> None:
    """Verify every copy on these hosts' disks. Each folder must be named after its host."""
    for folder in folders:
        click.echo(msgspec.json.encode(survey(folder.name, folder)))


if __name__ == "__main__":
    main()
