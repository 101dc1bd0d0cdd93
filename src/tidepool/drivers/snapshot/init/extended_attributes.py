"""Keeps the extended attributes that a job can give its files: its own, and access control lists."""

import errno
import json
import os

from tidepool.drivers.sandbox.init import wires
from tidepool.drivers.snapshot.identity import walking
from tidepool.drivers.snapshot.init.job import Job, read
from tidepool.drivers.snapshot.init.part import Part, lasting
from tidepool.drivers.snapshot.layout import LEFT_ATTRIBUTES

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from collections.abc import Iterator

    Record = dict[str, dict[str, str]]

MOST_BYTES, _ENTRY_BYTES = 3500, 24  # of one file. The next host's ext4 has one block, for its labels too.
_LONGEST_PATH = 4096  # a snapshot with a deeper folder is declined
_LISTS = "system.posix_acl_"
_NAMED, _UNKNOWN_ID = (2, 8), b"\xff" * 4  # the tags of a list's entries for a user and a group


class ExtendedAttributes(Part):
    """Its record has each value in hexadecimal, by path and name."""

    name, saves_early = "extended_attributes", True

    def save(self, job: Job) -> "Record":
        found = _of_files()
        for each in (each for process in job.processes for each in process.descriptors):
            is_deleted = each.target.endswith(" (deleted)") and not each.target.startswith("/proc/")
            if is_deleted and (its := _read(os.fsencode(each.path))):
                found[each.path] = its
        _require_room(found)
        return found

    def restore(self, job: Job, record: "Record | None") -> None:
        _put_back(record or {})


def _require_room(record: "Record") -> None:
    """Raises `Decline` unless any host could take them."""
    for path, its in record.items():
        if sum(_ENTRY_BYTES + len(os.fsencode(name)) + len(its[name]) // 2 for name in its) > MOST_BYTES:
            raise lasting(f"{path!r} has over {MOST_BYTES:,} bytes of extended attributes")


def take_up(image: str) -> None:
    """Those in a checkpoint that 0.5 took at an exit with 85."""
    if os.path.exists(path := f"{image}/{LEFT_ATTRIBUTES}"):
        _put_back(json.loads(read(path)))
        os.unlink(path)


def _of_files() -> "Record":
    return {os.fsdecode(path): its for path, way in _files() if _names(way, False) and (its := _read(way))}


def _put_back(record: "Record") -> None:
    for path, its in record.items():
        for name, value in its.items():
            if _is_the_jobs(name, content := bytes.fromhex(value)):
                os.setxattr(path, name, content)


def _files() -> "Iterator[tuple[bytes, bytes]]":
    """The path of each, and a way to it that is not too long."""
    paths, mounts = list(walking.WRITABLE), {*walking.mount_points(), *wires.mounted()}
    yield from ((top, top) for top in walking.WRITABLE)
    while paths:
        folder = walking.open_folder(path := paths.pop())
        try:
            with os.scandir(folder) as entries:
                for entry in entries:
                    name = os.fsencode(entry.name)
                    if (inner := path + b"/" + name) in mounts:
                        continue
                    yield (
                        inner,
                        inner if len(inner) < _LONGEST_PATH else b"/proc/self/fd/%d/%s" % (folder, name),
                    )
                    if entry.is_dir(follow_symlinks=False) and len(inner) < _LONGEST_PATH:
                        paths.append(inner)
        finally:
            os.close(folder)


def _names(way: bytes, follows: bool) -> "list[str]":
    try:
        return [
            name for name in os.listxattr(way, follow_symlinks=follows) if name.startswith(("user.", _LISTS))
        ]
    except OSError as error:
        if error.errno != errno.EOPNOTSUPP:
            raise
        return []


def _read(way: bytes) -> "dict[str, str]":
    values = {name: os.getxattr(way, name) for name in _names(way, True)}
    return {name: value.hex() for name, value in values.items() if _is_the_jobs(name, value)}


def _is_the_jobs(name: str, value: bytes) -> bool:
    """A list that names someone outside the sandbox was inherited from the host's folder."""
    if not name.startswith(_LISTS):
        return name.startswith("user.")
    return not any(
        value[at] in _NAMED and value[at + 4 : at + 8] == _UNKNOWN_ID for at in range(4, len(value), 8)
    )
