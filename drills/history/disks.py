"""A second reader of the copy store, written from docs/formats/copy-store.md.

python -m drills.history.disks HOST_DIR... prints a survey of each host, for a witness-*.jsonl.
"""

import json
import os
import struct
import time
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache, partial
from operator import mul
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
_NAME, _ADDRESSES = struct.Struct("<32sH"), struct.Struct("<16Q")
_PACK, _PLANES = struct.Struct("<16sIHH"), struct.Struct("<8H")
_KEY = blake3(b"tidepool pack digest").digest(4448)
_WORDS = np.stack([np.frombuffer(_KEY, "<u4", 1024, 64 * turn) for turn in range(4)])
_FOLDS = [
    [int.from_bytes(_KEY[4288 + 80 * half + 16 * i :][:16], "little") for i in range(5)] for half in (0, 1)
]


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
        manifest, addresses = _parts_of(record[32:])
        _, job, epoch, own_number, extra, entries, _, names = msgspec.msgpack.decode(manifest)
        if (job, f"{epoch}-{own_number}-{blake3(manifest).hexdigest()}") != (folder.name, name):
            raise Damage("its manifest is not the one that its name promises")
        first_pages, marked = [], list[bytes]()
        for block in _verified_blocks(folder / "pages", names, addresses):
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


def _parts_of(body: bytes) -> tuple[bytes, bytes]:
    """The manifest and the addresses."""
    first, *rest = msgspec.msgpack.decode(body)
    if first == 3:
        return rest[0], np.frombuffer(zstandard.decompress(rest[1]), "<u8").cumsum(dtype="<u8").tobytes()
    if len(rest) == 1:
        slots = np.frombuffer(zstandard.decompress(rest[0]), "<u4").cumsum(dtype="<u4")
    else:
        slots = np.frombuffer(rest[0], "<u4")
    return first, (slots.astype("<u8") << np.uint64(32)).tobytes()


def _verified_blocks(file: Path, names: bytes, addresses: bytes) -> Iterator[bytes]:
    if len(names) // _NAME.size != len(addresses) // _ADDRESSES.size:
        raise Damage("its table does not fit its manifest")
    rows = zip(_NAME.iter_unpack(names), _ADDRESSES.iter_unpack(addresses), strict=True)
    with file.open("rb") as pages:
        opened = lru_cache(256)(partial(_pages_at, pages.fileno()))
        for row, ((digest, mask), places) in enumerate(rows):
            if mask != sum(1 << page for page, address in enumerate(places) if address):
                raise Damage(f"block {row} has other pages than its mask says")
            content = b"".join(opened(each >> 7)[each % 128 * PAGE :][:PAGE] for each in places if each)
            if blake3(content).digest() != digest:
                raise Damage(f"block {row} fails its hash")
            yield content


def _pages_at(file: int, pack: int) -> memoryview:
    offset, length = (pack >> 19) * 64, (pack >> 7) % 4096 * 64
    content = os.pread(file, length or PAGE, offset)
    if not length:
        return memoryview(content)
    if len(content) < length or _fingerprints(_fingerprints(content[16:])) != content[:16]:
        raise Damage(f"the pack at {offset} fails its hash")
    _, size, codec, count = _PACK.unpack_from(content)
    if count != pack % 128:
        raise Damage(f"the pack at {offset} has other pages than its address says")
    body = content[_PACK.size :][:size]
    if codec < 2:
        return memoryview(zstandard.decompress(body) if codec else body)
    if codec == 3:
        return _summed(body, count * 512)
    planes, at = [], _PLANES.size
    for size in _PLANES.unpack_from(body):
        plane, at = body[at : at + size], at + size
        planes.append(np.frombuffer(plane if size == count * 512 else zstandard.decompress(plane), np.uint8))
    return memoryview(np.stack(planes, axis=1).tobytes())


def _summed(body: bytes, count: int) -> memoryview:
    bends, at = list[int](), 0
    while len(bends) < count:
        bits = body[at]
        series, at = int.from_bytes(body[at + 1 : at + 1 + 2 * bits], "little"), at + 1 + 2 * bits
        bends += [(series >> i * bits) % 2**bits for i in range(16)]
    words = np.array(bends, "<u8")
    return memoryview((words >> np.uint64(1) ^ -(words & np.uint64(1))).cumsum().cumsum().tobytes())


def _fingerprints(content: bytes) -> bytes:
    """Of each 4,096 bytes, with zeros after the last."""
    keyed = (
        np.frombuffer(bytes(PAGE) + content + bytes(-len(content) % PAGE), "<u4").reshape(-1, 1, 1024)
        + _WORDS
    )
    sums = (keyed[..., ::2].astype("<u8") * keyed[..., 1::2]).sum(axis=2, dtype="<u8").tolist()
    halves = [[sum(map(mul, fold, [*each, 1])) % 2**128 >> 64 for fold in _FOLDS] for each in sums]
    prints = np.array(halves, "<u8")
    return bytes(prints[1:] ^ prints[0])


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
