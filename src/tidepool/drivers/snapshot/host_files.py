"""The host's files that a job has open or mapped, and the host's locales, travel with its snapshot by hash.

A restore uses the new host's file where that is equal, and otherwise a copy. CRIU's side of this is
engine/edits/host_files.h. Everything here blocks.
"""

import os
import shutil
import stat
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from functools import lru_cache
from pathlib import Path, PurePosixPath
from typing import Annotated

import msgspec
from blake3 import blake3
from msgspec import Meta, Struct

from tidepool import linux, process_tree
from tidepool.checkpoint.virtual_files import Extract, VirtualFiles
from tidepool.drivers.sandbox.container import is_the_sandboxes
from tidepool.drivers.snapshot import image_files
from tidepool.model.job_paths import DATA, OWN_SOFTWARE, SOFTWARE

COPIES = "/run/tidepool/host"  # where the sandbox shows the folder of copies, read-only
LOCALES = "/usr/lib/locale"
ALL_LOCALES_BYTES = 32 << 20  # of a host with more, only those of the job's own languages travel
_USED, _RECORD, _PLAN = "host-files.used", "host-files", "plan"
_GONE = "gone"  # stands for each folder in use that this host lacks
_MOST_PROGRAMS = 16  # whose copies get neighbours, which takes thousands of links each


class Entry(Struct, frozen=True):
    path: bytes
    digest: Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
    mode: int
    modified: Annotated[int, Meta(ge=-(1 << 63), le=(1 << 63) - 1)]  # in nanoseconds
    is_copy: bool = False  # then it stays one, as the job may have learnt that path


class Record(Struct):
    used: dict[int, Entry]  # by the number that CRIU gave it
    # A program that is started later falls back to the C locale in silence if its own is missing.
    locales: list[Entry]
    other_locales: list[bytes] | None = None  # the paths of those that do not travel. 0.5.0 did not say.


@dataclass(frozen=True)
class _Open:
    """Equal to another if both have the same content for certain."""

    descriptor: int = field(compare=False)
    version: tuple[int, ...]

    @staticmethod
    def of(descriptor: int) -> "_Open":
        if not stat.S_ISREG((found := os.fstat(descriptor)).st_mode):
            raise ValueError("a file of the host's is not a regular one")
        return _Open(descriptor, (found.st_dev, found.st_ino, found.st_size, found.st_ctime_ns))

    def entry(self, path: bytes) -> Entry:
        found, original = os.fstat(self.descriptor), _original(path)
        return Entry(original, _digest(self), found.st_mode & 0o755, found.st_mtime_ns, original != path)


@lru_cache(maxsize=8192)
def _digest(file: _Open) -> str:
    hashed, offset = blake3(), 0
    while data := os.pread(file.descriptor, 1 << 20, offset):
        hashed.update(data)
        offset += len(data)
    return hashed.hexdigest()


class HostFiles:
    """Of one sandbox, which shows the folder `copies` at `COPIES`."""

    def __init__(self, copies: Path, env: Mapping[str, str], has_container: bool) -> None:
        self.extracts: dict[str, Extract] = {}  # as last gathered
        self.places: dict[str, Path] = {}  # what a restore uses, by the virtual files' names
        self._restored = ExitStack()
        self._copies, self._has_container = copies, has_container
        named = (value for name, value in env.items() if name == "LANG" or name.startswith("LC_"))
        self._languages = ("C.", "locale-archive", *(value[:2] for value in named if value))
        # They stay open between snapshots, since an update leaves no other way to the whole of a mapped file.
        self._held: dict[tuple[int, int, bool], int] = {}  # by device, inode, and whether it is whole
        self._locales: dict[bytes, int] | None = None
        self._other_locales: list[bytes] | None = None  # as on the job's first host
        self._gathered: list[_Open] = []

    def gather(self, image: Path, init: int) -> None:
        """While CRIU holds the job. The descriptors come from it, so the sandbox could read them."""
        used = self._take(image_files.read(image / _USED), criu_under(init))
        if self._locales is None:
            self._locales = dict(self._open_locales(folder := self.locales() or Path(LOCALES)))
            if self._other_locales is None:
                self._other_locales = sorted(_locale_files(folder).keys() - self._locales.keys())
        files = {
            each: _Open.of(each) for each in (*(each for _, each in used.values()), *self._locales.values())
        }
        record = Record(
            {number: files[each].entry(path) for number, (path, each) in used.items()},
            [files[each].entry(path) for path, each in self._locales.items()],
            [] if self._has_container else self._other_locales,
        )
        (image / _USED).unlink()
        image_files.write(image / _RECORD, msgspec.msgpack.encode(record))
        self._gathered = list(files.values())
        self.extracts = {
            f"host/{_digest(file)}": Extract(each, os.fstat(each).st_size) for each, file in files.items()
        }

    def unchanged(self) -> bool:
        """Whether nobody has written into those files since `gather`."""
        return all(_Open.of(file.descriptor) == file for file in self._gathered)

    def forget_places(self) -> None:
        self.places = {}
        self._restored.close()

    def close(self) -> None:
        self.forget_places()
        for descriptor in (*self._held.values(), *(self._locales or {}).values()):
            os.close(descriptor)
        self._held, self._locales, self._gathered = {}, None, []

    def lay_out(self, image: Path, virtual_files: VirtualFiles) -> None:
        """Before a restore's sandbox is made. Raises ValueError, OSError or BadCopy."""
        try:
            record = msgspec.msgpack.decode(image_files.read(image / _RECORD), type=Record)
        except msgspec.DecodeError as error:
            raise ValueError(f"its list of the host's files is damaged: {error}") from error
        self._copies.mkdir(parents=True, exist_ok=True)
        copier = _Copier(self._copies, virtual_files)
        if not self._has_container:
            self._lay_out_locales(record, copier, virtual_files.is_hollow)
        places = {
            entry: _path(entry) if self._is_here(entry) else copier.copy(entry, entry.digest)
            for entry in set(record.used.values())
        }
        plan = []
        for number, entry in record.used.items():
            found, place = places[entry].stat(), places[entry]
            if (name := f"host/{entry.digest}") not in self.places:  # held, as the owner may replace it
                self._restored.callback(os.close, handle := os.open(place, os.O_PATH))
                self.places[name] = Path(f"/proc/self/fd/{handle}")
            if place.is_relative_to(self._copies):
                place = COPIES / place.relative_to(self._copies)
            elif not self._is_here(entry):  # again, now that CRIU will notice any later change
                raise ValueError(f"the host's file {place} changed during the restore")
            plan.append(b"%d %d %d %s\0" % (number, found.st_ino, found.st_ctime_ns, bytes(place)))
        copier.make_folders(self._copies / _GONE)
        programs = [
            entry for entry, place in places.items() if place != _path(entry) and _is_a_program(entry)
        ]
        for entry in () if self._has_container else programs[:_MOST_PROGRAMS]:
            _link_neighbours(places[entry], _path(entry))
        (self._copies / _PLAN).write_bytes(b"".join(plan))
        (self._copies / _PLAN).chmod(0o644)

    def locales(self) -> Path | None:
        """The folder that the sandbox must show at `LOCALES`, if not the host's own."""
        folder = self._copies / "locales" / LOCALES[1:]
        return folder if folder.exists() else None

    def _lay_out_locales(self, record: Record, copier: "_Copier", is_hollow: bool) -> None:
        """Those that the first host had. This host supplies the ones that did not travel."""
        own, digests = _locale_files(Path(LOCALES)), self._digests_of_locales()
        saved, own_others = (
            {entry.path: entry.digest for entry in record.locales},
            own.keys() - digests.keys(),
        )
        others = own_others if record.other_locales is None else set(record.other_locales)
        self._other_locales = sorted(others)
        if (saved, others) == (digests, own_others):
            return
        copier.make_folders(self._copies / "locales" / LOCALES[1:])
        for entry in record.locales:
            copier.copy(entry, "locales")
        if others - own.keys():  # it may have them in its archive
            others = others | {os.fsencode(f"{LOCALES}/locale-archive")}
        for path in () if is_hollow else (others & own.keys()) - saved.keys():
            copier.copy_own(own[path], self._copies / "locales" / os.fsdecode(path[1:]))

    def _take(self, listed: bytes, criu: int) -> dict[int, tuple[bytes, int]]:
        rows = [line.split(b" ", 5) for line in listed.split(b"\0")[:-1]]
        rows = [row for row in rows if self._is_hosts(os.fsdecode(row[-1]))]
        wanted = {(int(device), int(inode), True) for _, _, _, device, inode, _ in rows}
        for key in self._held.keys() - wanted:
            os.close(self._held.pop(key))
        used = {}
        with _closing(linux.pidfd_open(criu)) as process:
            for number, theirs, is_whole, device, inode, path in sorted(rows, key=lambda row: row[2] != b"1"):
                if (key := (int(device), int(inode), True)) not in self._held:
                    key = (int(device), int(inode), is_whole == b"1")
                if key not in self._held:
                    self._held[key] = linux.pidfd_getfd(process, int(theirs))
                used[int(number)] = path, self._held[key]
        return used

    def _is_hosts(self, path: str) -> bool:
        if self._has_container:
            return is_the_sandboxes(path)
        return not path.startswith((f"{OWN_SOFTWARE}/", f"{DATA}/"))

    def _open_locales(self, folder: Path) -> Iterator[tuple[bytes, int]]:
        if self._has_container:
            return
        found = _locale_files(folder)
        are_few = sum(path.stat().st_size for path in found.values()) <= ALL_LOCALES_BYTES
        for shown, path in found.items():
            if are_few or str(path.relative_to(folder)).startswith(self._languages):
                yield shown, os.open(path, os.O_RDONLY)

    def _digests_of_locales(self) -> dict[bytes, str]:
        with ExitStack() as stack:
            opened = self._open_locales(Path(LOCALES))
            return {path: _digest(_Open.of(stack.enter_context(_closing(each)))) for path, each in opened}

    def _is_here(self, entry: Entry) -> bool:
        path = _path(entry)
        if self._has_container or entry.is_copy or (self.locales() and path.is_relative_to(LOCALES)):
            return False
        with suppress(OSError):
            if _is_public(path) and path.is_file():
                with _closing(os.open(path, os.O_RDONLY)) as descriptor:
                    return _digest(_Open.of(descriptor)) == entry.digest
        return False


class _Copier:
    def __init__(self, top: Path, virtual_files: VirtualFiles) -> None:
        self._top, self._virtual_files = top, virtual_files
        self._written: dict[str, Path] = {}  # each content and mode once, so that no list can fill the disk

    def copy(self, entry: Entry, folder: str) -> Path:
        if (name := f"host/{entry.digest}") not in self._virtual_files.sizes:
            raise ValueError(f"it lacks the host's file {_path(entry)}")
        copy = self._top / folder / _path(entry).relative_to("/")
        if copy.exists():
            return copy
        self.make_folders(copy.parent)
        mode = entry.mode & 0o755 | 0o444
        if (kind := f"{name} {mode}") not in self._written:
            with _closing(os.open(copy, os.O_WRONLY | os.O_CREAT | os.O_EXCL)) as descriptor:
                self._virtual_files.write(name, descriptor)
            copy.chmod(mode)
            os.utime(copy, ns=(entry.modified, entry.modified))
            self._written[kind] = copy
        else:
            copy.hardlink_to(self._written[kind])
        return copy

    def copy_own(self, file: Path, copy: Path) -> None:
        self.make_folders(copy.parent)
        if (first := self._written.setdefault(os.path.realpath(file), copy)) == copy:
            shutil.copyfile(file, copy)
            copy.chmod(0o644)
        else:
            copy.hardlink_to(first)

    def make_folders(self, folder: Path) -> None:
        """For the job's user too, whatever the agent's umask."""
        for each in reversed([folder, *folder.parents]):
            if each.is_relative_to(self._top):
                each.mkdir(exist_ok=True)
                each.chmod(0o755)


def _locale_files(folder: Path) -> dict[bytes, Path]:
    """Those that a job can read, by their paths in the sandbox."""
    return {
        os.fsencode(f"{LOCALES}/{path.relative_to(folder)}"): path
        for path in sorted(folder.rglob("*"))
        if path.is_file() and path.stat().st_mode & stat.S_IROTH
    }


def _is_public(path: Path) -> bool:
    """The path comes from another host, so it may lead only to what every job can read anyway."""
    return (
        any(map(path.is_relative_to, SOFTWARE))
        and all(each.stat().st_mode & stat.S_IROTH for each in (path, *path.parents))
        and os.path.realpath(path) == str(path)
    )


def _is_a_program(entry: Entry) -> bool:
    return bool(entry.mode & stat.S_IXUSR) and ".so" not in _path(entry).suffixes


def _link_neighbours(copy: Path, original: Path) -> None:
    """A program may seek its files from /proc/self/exe. Copy first, so that nothing goes through a link."""
    for ours, hosts in zip(copy.parents, original.parents, strict=False):
        with suppress(OSError):
            for name in set(os.listdir(hosts)) - set(os.listdir(ours)) if _is_public(hosts) else ():
                os.symlink(hosts / name, ours / name)


def criu_under(init: int) -> int:
    for child in process_tree.children(init):
        if Path(f"/proc/{child}/cmdline").read_bytes().startswith(b"criu\0"):
            return child
    raise ProcessLookupError("the engine has ended")


def _path(entry: Entry) -> Path:
    path = Path(os.fsdecode(entry.path))
    if path.root != "/" or ".." in path.parts or not 1 < len(path.parts) <= 64:
        raise ValueError("its list of the host's files has a bad path")
    return path


def _original(path: bytes) -> bytes:
    """Where a copy came from."""
    seen = PurePosixPath(os.fsdecode(path))
    return bytes(Path("/", *seen.relative_to(COPIES).parts[1:])) if seen.is_relative_to(COPIES) else path


@contextmanager
def _closing(descriptor: int) -> Iterator[int]:
    try:
        yield descriptor
    finally:
        os.close(descriptor)
