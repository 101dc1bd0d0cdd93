"""Shows CRIU a way to each file that the job has open or mapped under a name that is gone.

The other end is engine/edits/deleted_mappings.h.
"""

import os
import stat

from tidepool.drivers.sandbox.init import wires, work
from tidepool.drivers.snapshot.init.job import Job, Process, read
from tidepool.drivers.snapshot.init.part import Part, passing

DELETED = " (deleted)"
TOPS = tuple(f"{top}/" for top in work.WRITABLE)
_ANONYMOUS = (
    f"/dev/zero{DELETED}"  # shared memory. A job can grow its mapping back over all that it unmapped.
)
_LONGEST_NAME = 235


class Nameless(Part):
    """Its record has the times that CRIU spoils by making deleted files again."""

    name = "nameless"

    def __init__(self) -> None:
        self._links: list[str] = []
        self._opened: list[int] = []
        self._folders: set[str] = set()

    def check(self, job: Job) -> None:
        reachable: dict[int, list[str]] = {}  # by inode alone, as btrfs shows a mapping another device
        mapped, relinked, self._folders = {}, {}, set()
        _check_places(job)
        for process in job.processes:
            for link in (f"/proc/{process.pid}/exe", *(each.path for each in process.descriptors)):
                if _is_nameless(path := os.readlink(link)):
                    reachable.setdefault((status := os.stat(link)).st_ino, []).append(link)
                    if status.st_nlink and path.startswith(TOPS):
                        relinked[status.st_dev, status.st_ino] = path
            for mapping in process.mappings:
                if _is_nameless(path := f"/memfd:{DELETED}" if mapping.path == _ANONYMOUS else mapping.path):
                    mapped[mapping.device, mapping.inode] = path
        names = _Names()
        for file, path in (relinked | mapped).items():
            links = [each for each in reachable.get(file[1], ()) if _top(os.readlink(each)) == _top(path)]
            if way := links[0] if links and file not in relinked else names.find(_top(path), file[1]):
                self._show(job, file, self._keep(os.open(way, os.O_RDONLY | os.O_NONBLOCK)))
            elif _top(path):
                self._folders.add(os.path.dirname(place := _place_for(path)))
                self._show(job, file, "td"[_is_on_disk(_top(path))] + place)
            else:
                self._show(job, file, "m" + path.removesuffix(DELETED).removeprefix("/memfd:"))

    def save(self, job: Job) -> "dict[str, int]":
        paths = set(self._folders)
        for process in job.processes:
            for link, path in _deleted(process).items():
                paths |= {link, nearest_folder(path)}
            paths.update(each.path for each in process.descriptors if each.target.startswith("/memfd:"))
        return note_times(paths)

    def release(self) -> None:
        while self._links:
            os.unlink(self._links.pop())
        while self._opened:
            os.close(self._opened.pop())

    def restore(self, job: Job, record: "dict[str, int]") -> None:
        put_times_back(record)

    def _keep(self, descriptor: int) -> str:
        self._opened.append(descriptor)
        return f"f{descriptor}"

    def _show(self, job: Job, file: "tuple[int, int]", way: str) -> None:
        os.symlink(way, link := f"{job.scratch}/nameless-{file[0]}-{file[1]}")
        self._links.append(link)


class _Names:
    """The kernel cannot say what other name an inode has, so the folders are searched, each at most once."""

    def __init__(self) -> None:
        self._by_top: dict[str, dict[int, str]] = {"": {}}

    def find(self, top: str, inode: int) -> str:
        if top not in self._by_top:
            found = self._by_top[top] = {}
            wired = wires.mounted()
            for folder in (folders := [top]):
                for entry in os.scandir(folder):
                    if entry.is_dir(follow_symlinks=False) and os.fsencode(entry.path) not in wired:
                        folders.append(entry.path)
                    else:
                        found[entry.inode()] = entry.path
        return self._by_top[top].get(inode, "")


def _deleted(process: Process) -> "dict[str, str]":
    """The former paths of what it holds in the job's folders, by their links in /proc."""
    own = (f"/proc/{process.pid}/{name}" for name in ("exe", "cwd"))
    paths = {link: os.readlink(link) for link in own} | {
        each.path: each.target for each in process.descriptors
    }
    return {
        link: path.removesuffix(DELETED)
        for link, path in paths.items()
        if path.endswith(DELETED) and path.startswith(TOPS)
    }


def _check_places(job: Job) -> None:
    """CRIU makes what was deleted again where it was, under a longer name, and then removes it."""
    held = [
        (each.name, path, os.stat(link)) for each in job.processes for link, path in _deleted(each).items()
    ]
    for name, path, status in held:
        above = parent = os.path.dirname(path)
        while not os.path.lexists(above):
            above = os.path.dirname(above)
        is_free = os.path.isdir(above) and os.path.realpath(above) == above
        if stat.S_ISDIR(status.st_mode):
            others = (each for _, each, its in held if not os.path.samestat(its, status))
            is_alone = not any(f"{each}/".startswith(f"{path}/") for each in others)
            is_free = is_free and is_alone and above == parent and not os.path.lexists(path)
        if not is_free:
            raise passing(f"{name} still uses {path}, of a folder that was deleted or replaced")
        if len(os.fsencode(os.path.basename(path))) > _LONGEST_NAME:
            raise passing(f"{name} still uses a deleted file with a very long name")


def nearest_folder(path: str) -> str:
    while not os.path.isdir(path := os.path.dirname(path)):
        pass
    return path


def note_times(paths: "set[str]") -> "dict[str, int]":
    return {path: os.stat(path).st_mtime_ns for path in paths}


def put_times_back(times: "dict[str, int]") -> None:
    for path, modified in times.items():
        os.utime(path, ns=(os.stat(path).st_atime_ns, modified))


def _is_nameless(path: str) -> bool:
    return path.endswith(DELETED) and path.startswith((*TOPS, "/memfd:"))


def _top(path: str) -> str:
    return next((top[:-1] for top in TOPS if path.startswith(top)), "")


def _is_on_disk(top: str) -> bool:
    escaped = top.replace("\\", "\\134").replace(" ", "\\040")
    return bool(top) and f" {escaped} tmpfs " not in read("/proc/self/mounts")


def _place_for(path: str) -> str:
    """Where to make again a file that only mappings hold. Any folder of its file system will do."""
    folder, name = os.path.split(path.removesuffix(DELETED))
    while not os.path.isdir(folder) or os.path.realpath(folder) != folder:
        folder = os.path.dirname(folder)
    return f"{folder}/{os.fsdecode(os.fsencode(name)[:_LONGEST_NAME])}"
