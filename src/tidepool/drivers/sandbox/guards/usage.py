"""Measures a sandbox against its limits. All of it blocks."""

import os
import re
import stat
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from functools import cache
from itertools import islice
from pathlib import Path

from tidepool import linux, process_tree
from tidepool.checkpoint import file_systems
from tidepool.checkpoint.tables.entries import MAX_ENTRIES
from tidepool.drivers.interface import Gauge, Launch, Use
from tidepool.drivers.sandbox import bubblewrap, inside
from tidepool.drivers.sandbox.folders import walk
from tidepool.model.job import Cause, Outcome
from tidepool.model.job_paths import SCRATCH_FOLDERS, SNAPSHOT_IMAGE, SOFTWARE
from tidepool.model.limits import MAX_FILES

MIB = 1 << 20
_LEAST_PREALLOCATION = 64 << 10

_AS_READER_OF_ALL = (
    *("--unshare-user", "--uid", "0", "--cap-add", "CAP_DAC_READ_SEARCH"),
    *("--new-session", "--die-with-parent", "--chdir", "/"),
)
_UNMEASURED = "it has a folder that this host may not read, and so cannot measure. Keep folders readable."
_SHARE = re.compile(rb"^\w+-\w+ ...s \w+ (\S+) .*?^Pss: +(\d+)", re.MULTILINE | re.DOTALL)
_SHARED_INODE = re.compile(rb"^\S+ .(.).s \S+ \S+ (\d+)", re.MULTILINE)
_WRITTEN = re.compile(rb"\nwrite_bytes: (\d+)")
_WRITABLE_MAPPING = rb"(?m)^(\w+)-(\w+) rw.s \S+ \S+ \d+ +%s/"
_DELETED_MAPPING = rb"(?m)^(\w+)-(\w+) \S+ (\w+) \S+ (\d+) +(%s)/.* \(deleted\)$"

Entry = tuple[int, int, int, str]  # a device and inode, its 512-byte blocks, and its path if that is known


def memory_limit(launch: Launch) -> int:
    """For its processes, beside any directory that is in memory."""
    own = launch.limits.memory
    return min(own, launch.memory_room - launch.use.directory) if launch.memory_room else own


def check_memory(pids: list[int], launch: Launch) -> Outcome | None:
    """Counts resident pages, apart from those of files: the kernel's to take back, or the directory's."""
    files = launch.use.directory if launch.memory_room else 0
    limit = memory_limit(launch) if pids else launch.limits.memory
    segments, detached = _system_v(pids[0]) if pids else (0, 0)
    # The second count is slower, and shares out the pages that forked processes have in common.
    # It is repeated, since the share of one that ends meanwhile is counted again under the others.
    shares = "smaps_rollup", ("Pss_Anon", "Pss_Shmem")
    for file, names in (("status", ("RssAnon", "RssShmem")), shares, shares):
        private, shared = (kilobytes << 10 for kilobytes in _totals(_address_spaces(pids), file, names))
        shared = max(shared - files, 0)
        if launch.memory_room and file != "status":  # the directory may have grown since it was measured
            shared = sum(map(_shared_without_files, _address_spaces(pids)))
        if (used := private + max(shared + detached, segments)) <= limit:
            break
    launch.use.memory = used  # only now, as a capture may make room by it at any moment
    if used <= limit:
        return None
    detail = f"used {used // MIB} MB of memory, over its limit of {limit // MIB} MB"
    return Outcome(Cause.MEMORY_LIMIT, detail=detail, used=max(used, launch.limits.memory + 1))


def note_peaks(pids: list[int], launch: Launch) -> None:
    """After the checks. The kernel also remembers each process's own peak, however brief."""
    use = launch.use
    own = (_totals([pid], "status", ("VmHWM", "RssFile", "RssShmem")) for pid in pids)
    # That includes files which it has since unmapped, so only a look can show that it passed its limit.
    brief = (min((most - sum(files)) << 10, launch.limits.memory) for most, *files in own)
    use.peak_memory = max(use.peak_memory, use.memory, *brief)
    use.peak_disk = max(use.peak_disk, launch.disk_used.bytes)


def memory_taken(bwrap: str, launch: Launch, pids: list[int]) -> int:
    """By all of those processes, and the directory if it is in memory. It judges and notes nothing."""
    apart = replace(launch, use=Use(), disk_used=Gauge())
    if launch.memory_room:
        check_disk(bwrap, apart, pids)
    check_memory(pids, apart)
    return apart.use.memory + apart.use.directory


def mapped_for_writing(pids: list[int], work: str) -> int:
    """The most of the directory's files that one process shares with the disk."""
    most = 0
    for pid in pids:
        with suppress(OSError):
            ranges = re.findall(_WRITABLE_MAPPING % re.escape(work.encode()), _maps(pid))
            most = max(most, sum(int(end, 16) - int(start, 16) for start, end in ranges))
    return most


def shared_inodes(pids: list[int]) -> set[int] | None:
    """Of the files that they or we may write through a mapping. None if a process hides those."""
    found = {int(inode) for mode, inode in _SHARED_INODE.findall(_maps(os.getpid())) if mode == b"w"}
    for pid in pids:
        try:
            found.update(int(inode) for _, inode in _SHARED_INODE.findall(_maps(pid)))
        except OSError:
            return None
    return found


def written(pids: list[int]) -> int:
    """The kernel counts each page as it is made dirty, and adds a collected child's count to its parent's."""
    total = 0
    for pid in pids:
        found = _WRITTEN.search(inside.read(pid, inside.IO))
        total += int(found[1]) if found else _totals([pid], "io", ("write_bytes",))[0]
    return total


def check_disk(bwrap: str, launch: Launch, pids: list[int]) -> Outcome | None:
    """Counts the directory, /tmp, the output and deleted files that are still in use. Holes are free."""
    roots = _roots(launch)
    entries, is_whole = _list(bwrap, roots)
    if pids and not is_whole:
        return Outcome(Cause.DISK_LIMIT, detail=_UNMEASURED)
    if len(entries) > MAX_FILES and len(entries) - len(roots) - _count_hosts(launch, entries) > MAX_FILES:
        return Outcome(Cause.TOO_LARGE, detail=f"it made more than {MAX_FILES:,} files")
    deleted = [*_deleted_but_mapped(launch, pids), *_deleted_but_open(pids)]
    used = launch.disk_used.bytes = _bytes_of(launch, [*filter(_is_left, entries), *deleted])
    return over_disk_limit(used, launch.limits.disk) if used > launch.limits.disk else None


def disk_used(launch: Launch) -> int:
    """As `check_disk` counts it, but for deleted files."""
    return _bytes_of(launch, _list(bubblewrap.program(), _roots(launch))[0])


def bytes_within(pids: list[int], inode: int, part: range) -> int:
    """That a file which one of them has open has in that part, or at most if its file system does not say."""
    for pid in pids:
        with suppress(OSError):
            for status, path in _open_files(pid):
                if status.st_ino == inode and stat.S_ISREG(status.st_mode):
                    with suppress(OSError), _opened(path, inode) as file:
                        return file_systems.bytes_in_extents(file, part)
                    return min(512 * status.st_blocks, len(part))
    return 0


def over_disk_limit(used: int, limit: int) -> Outcome:
    detail = f"used {used // MIB} MB of disk, over its limit of {limit // MIB} MB"
    return Outcome(Cause.DISK_LIMIT, detail=detail, used=used)


def _system_v(init: int) -> tuple[int, int]:
    """The memory of all the sandbox's shared segments, and of those that no process has attached."""
    names, *rows = [line.split() for line in inside.read(init, inside.SEGMENTS).splitlines()] or [[]]
    segments = [dict(zip(names, map(int, row), strict=False)) for row in rows]
    sizes = [(each.get(b"rss", 0), each.get(b"nattch")) for each in segments]
    return sum(size for size, _ in sizes), sum(size for size, users in sizes if not users)


def _address_spaces(pids: list[int]) -> Iterator[int]:
    """A thread for each. A child of `vfork` is in its parent's until it executes, and never after."""
    for pid in pids:
        thread = process_tree.living_thread(pid)
        parent = int(process_tree.read_fields(f"/proc/{pid}/status").get("PPid", 0))
        with suppress(OSError):
            if parent in pids and linux.share_memory(thread, process_tree.living_thread(parent)):
                continue
        yield thread


def _shared_without_files(thread: int) -> int:
    """Its share of the shared memory that is in no folder."""
    with suppress(OSError):
        found = _SHARE.findall(Path(f"/proc/{thread}/smaps").read_bytes())
        return sum(int(kilobytes) << 10 for device, kilobytes in found if device == _nameless_device())
    return 0


@cache
def _nameless_device() -> bytes:
    with open(linux.memfd_create("probe"), "rb") as file:
        device = os.fstat(file.fileno()).st_dev
    return b"%02x:%02x" % (os.major(device), os.minor(device))


def _maps(pid: int) -> bytes:
    return Path(f"/proc/{process_tree.living_thread(pid)}/maps").read_bytes()


def _totals(pids: Iterable[int], file: str, names: tuple[str, ...]) -> list[int]:
    totals = [0] * len(names)
    for pid in pids:
        with suppress(PermissionError):  # the sandbox's init hides its memory map
            fields = process_tree.read_fields(f"/proc/{pid}/{file}")
            for index, name in enumerate(names):
                totals[index] += int(fields.get(name, "0").split()[0])
    return totals


def _roots(launch: Launch) -> list[Path]:
    scratch = filter(Path.exists, map(launch.scratch.joinpath, SCRATCH_FOLDERS))  # or they are in the state
    return [launch.directory, *scratch, launch.stdout, launch.stderr]


def _list(bwrap: str, roots: list[Path]) -> tuple[list[Entry], bool]:
    try:
        found = (_entry(status, path) for root in roots for path, status in walk(root))
        return list(islice(found, len(roots) + MAX_ENTRIES + 1)), True
    except OSError:
        return _list_locked(bwrap, roots)


def _count_hosts(launch: Launch, entries: list[Entry]) -> int:
    """A snapshot's state has its folders and its image beside the job's files."""
    own = tuple(f"{launch.directory / name}/" for name in ("work", *SCRATCH_FOLDERS))
    top = f"{launch.directory}/"
    return (
        sum(path.startswith(top) and not path.startswith(own) for *_, path in entries) * launch.spec.snapshots
    )


def _is_left(entry: Entry) -> bool:
    """A long listing may have both a large file and the one that took its room."""
    with suppress(OSError):
        try:
            if entry[2] * 512 >= MIB and entry[3]:
                os.lstat(entry[3])
        except FileNotFoundError:
            return False
    return True


def _entry(status: os.stat_result, path: str) -> Entry:
    return status.st_dev, status.st_ino, status.st_blocks, path


def _bytes_of(launch: Launch, entries: list[Entry]) -> int:
    distinct = {entry[:2]: entry for entry in entries}.values()
    image = f"{launch.directory / SNAPSHOT_IMAGE}/"  # the host's, in the job's state
    used = launch.mounted_excess + 512 * sum(
        blocks for *_, blocks, path in distinct if not (path.startswith(image) and launch.spec.snapshots)
    )
    home = entries[0][0] if entries else None  # the directory is listed first
    launch.use.directory = 512 * sum(blocks for device, _, blocks, _ in distinct if device == home)
    on_disk = launch.scratch if launch.memory_room else launch.directory
    if used > launch.limits.disk and file_systems.preallocates(on_disk):
        used -= sum(_preallocated(*entry[1:]) for entry in distinct if entry[2] * 512 > _LEAST_PREALLOCATION)
    return used


def _preallocated(inode: int, blocks: int, path: str) -> int:
    """No more is excused than the file system could have added unasked."""
    with suppress(OSError), _opened(path, inode) as file:
        past_end = file_systems.bytes_past_end(file)
        # Blocks that it shares with a copy, and has written over, count twice until they are on the disk.
        own = max(min(512 * os.fstat(file).st_blocks - past_end, file_systems.bytes_in_extents(file)), 0)
        return min(max(512 * blocks - own, 0), 3 * own)  # by `blocks`, as it may have been closed since
    return 0


@contextmanager
def _opened(path: str, inode: int) -> Iterator[int]:
    with ExitStack() as stack:
        stack.callback(os.close, handle := os.open(path, os.O_PATH))  # the job may have put anything there
        if not stat.S_ISREG((status := os.fstat(handle)).st_mode) or status.st_ino != inode:
            raise FileNotFoundError(path)
        stack.callback(os.close, file := os.open(f"/proc/self/fd/{handle}", os.O_RDONLY | os.O_NONBLOCK))
        yield file


def _deleted_but_open(pids: list[int]) -> Iterator[Entry]:
    for pid in pids:
        with suppress(OSError):
            for status, path in _open_files(pid):
                if stat.S_ISREG(status.st_mode) and status.st_nlink == 0:
                    yield _entry(status, path)


def _open_files(pid: int) -> Iterator[tuple[os.stat_result, str]]:
    folder = f"/proc/{process_tree.living_thread(pid)}/fd"
    try:
        descriptors = os.listdir(folder)
    except PermissionError:  # it is undumpable, but the sandbox's owner may still borrow its descriptors
        yield from ((status, "") for status in _borrowed_files(pid))
        return
    for descriptor in descriptors:
        with suppress(OSError):
            yield os.stat(path := f"{folder}/{descriptor}"), path


def _borrowed_files(pid: int) -> Iterator[os.stat_result]:
    with ExitStack() as stack:
        stack.callback(os.close, handle := linux.pidfd_open(pid))
        for number in range(int(process_tree.read_fields(f"/proc/{pid}/status").get("FDSize", 0))):
            with suppress(OSError), ExitStack() as borrowed:
                borrowed.callback(os.close, descriptor := linux.pidfd_getfd(handle, number))
                yield os.fstat(descriptor)


def _deleted_but_mapped(launch: Launch, pids: list[int]) -> Iterator[Entry]:
    """Only root may ask such a file's size. Otherwise it is taken to be full as far as it is mapped."""
    ends: dict[tuple[int, int], int] = {}
    work = launch.spec.work
    tops = "|".join(map(re.escape, (*launch.spec.mounts, *SCRATCH_FOLDERS.values()))).encode()
    for pid in pids:
        with suppress(OSError):
            for start, end, offset, inode, top in re.findall(_DELETED_MAPPING % tops, _maps(pid)):
                try:
                    name = f"{int(start, 16):x}-{int(end, 16):x}"
                    status = os.stat(f"/proc/{process_tree.living_thread(pid)}/map_files/{name}")
                except PermissionError:
                    home = (
                        launch.directory if top == work.encode() or launch.spec.snapshots else launch.scratch
                    )
                    file, length = (home.stat().st_dev, int(inode)), int(end, 16) - int(start, 16)
                    ends[file] = max(ends.get(file, 0), int(offset, 16) + length)
                except OSError:
                    continue
                else:
                    yield _entry(status, "")
    yield from ((*file, end // 512, "") for file, end in ends.items())


def _list_locked(bwrap: str, roots: list[Path]) -> tuple[list[Entry], bool]:
    """Lists folders that are too deep for a path, or that the job made unreadable to an ordinary user.

    Also says whether it could: Ubuntu's AppArmor profile denies bubblewrap's children every capability.
    """
    paths = [str(root.absolute()) for root in roots]
    command = ["/usr/bin/find", *paths, "-printf", r"%D %i %b\n"]
    if os.geteuid() != 0:  # in a user namespace, a user may read all of their own files
        mounts = (word for path in (*SOFTWARE, *paths) for word in ("--ro-bind-try", path, path))
        command = [bwrap, *_AS_READER_OF_ALL, *mounts, *command]
    done = subprocess.run(command, capture_output=True, check=False, env={"LC_ALL": "C"})
    entries = [
        (int(device), int(inode), int(blocks), "")
        for device, inode, blocks in map(bytes.split, done.stdout.splitlines())
    ]
    return entries, not (done.stderr.startswith(b"bwrap:") or b": Permission denied\n" in done.stderr)
