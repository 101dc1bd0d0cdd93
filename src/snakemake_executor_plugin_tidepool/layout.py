"""What a Snakemake job finds at each of home's paths. See journal/unsent-files.md.

Opening a name that is absent leaves no trace. So each name is sent, a placeholder, or behind a tripwire.
"""

import os
import shlex
import stat
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from functools import cache
from pathlib import Path

from snakemake_executor_plugin_tidepool.in_job import OWN, survey
from snakemake_executor_plugin_tidepool.paths import follow, is_in, outermost
from snakemake_executor_plugin_tidepool.scratch import in_scratch
from snakemake_executor_plugin_tidepool.system import added_to_the_system
from tidepool.client import Code, TidepoolError
from tidepool.files.sources import require_shared
from tidepool.model import workdirs
from tidepool.model.job_paths import DATA, SCRATCH
from tidepool.model.software_links import is_plain
from tidepool.model.spec import NO_CONTAINER, JobSpec
from tidepool.model.unsent import MOST_ADDED, MOST_OUTSIDE, MOST_WIRES, SYSTEM_FOLDERS, Outside, Unsent

MOST_OTHER_NAMES = 100_000  # in folders that nothing was seen to use
MANY = 100  # names in a folder of /, which then has one tripwire for them all
_NEVER_LISTED = (".snakemake", "__pycache__")
_SYSTEMS = ("var", "run", "tmp", "boot", "lost+found", "usr", "etc", "proc", "sys", "dev")
_SYSTEMS_IN_VAR = ("lib", "cache", "log", "tmp", "run", "lock", "spool", "mail", "db", "empty")
_ROOT = Path("/")


class Layout:
    """Tell it what the job needs, and then call `finish`. It keeps real paths, and the links to them."""

    def __init__(self, spec: JobSpec) -> None:
        self._labels: set[Path] = set()
        self._objection = cache(lambda path: workdirs.objection(spec, str(path)))
        self._images = set() if spec.container == NO_CONTAINER else {Path("/opt")}
        self._passed: set[Path] = set()
        self._used: set[Path] = set()  # folders that are listed
        self._tops: set[Path] = set()  # and those that are listed with all below them
        self._named: set[Path] = set()
        self._software = {Path(link.path) for link in spec.software_links}
        self._sent: set[Path] = set()
        self._made: set[Path] = set()
        self.unlisted: tuple[str, ...] = ()  # which `finish` sets
        self._entries: dict[Path, list[os.DirEntry[str]]] = {}

    def top_of(self, folder: Path) -> Path | None:
        """The mount that would hold it. Not /opt or /home if less will do, as an image has those too."""
        way = (*folder.parents[:-2][::-1], folder)
        return next((each for each in way if not self._objection(each)), None)

    def watch(self, path: Path) -> None:
        """One of the system's. A job that lacks it may take it as a label, and fails only if it looks."""
        top = next((each for each in (path, *path.parents) if str(each.parent) in SYSTEM_FOLDERS), None)
        if top and str(top) not in SYSTEM_FOLDERS and top.parent == top.parent.resolve() and top.exists():
            self._labels.add(top)

    def can_have(self, path: Path) -> bool:
        """For one that is not declared, and so must not hide what an image has installed."""
        real = Path(os.path.realpath(path))
        is_the_images = is_in(real, self._images) and not is_in(Path.cwd(), self._images)
        return bool(self.top_of(_folder_of(real))) and not is_the_images

    def require(self, path: Path, is_made: bool = False) -> None:
        folder = Path(os.path.realpath(path.parent if is_made else path))
        if not self.top_of(folder := folder if is_made else _folder_of(folder)):
            raise TidepoolError(
                Code.INVALID,
                f"A job has each file at its real path, and cannot have {path} in {folder}: "
                f"{'it is the root' if folder == _ROOT else self._objection(folder)}. "
                "Keep it in a folder of its own.",
            )

    def require_listing(self, path: Path) -> None:
        """In a job, such a folder has nothing but folders and links."""
        if os.path.exists(path) and not os.access(folder := _folder_of(path.resolve()), os.R_OK):
            raise TidepoolError(
                Code.INVALID,
                f"You cannot list {folder}, so a job cannot have its files there. "
                "Keep what the rule reads and writes in a folder that you can list.",
            )

    def name(self, paths: set[Path]) -> None:
        """Those in scratch that the rule may make."""
        self._named |= paths

    def show(self, path: Path, is_whole: bool = False) -> None:
        """Its name, with those beside it or in it."""
        real = _folder_of(found := follow(path, self._passed))
        if _can_only_be_entered(real):
            if os.access(real.parent, os.R_OK):
                return  # it is left to a tripwire
            self._passed.add(found)  # which no listing would find
        self._used.add(real)
        if is_whole:
            self._tops.add(real)

    def make(self, path: Path) -> Path:
        """Returns its real path. A link that is there is replaced, and not followed."""
        self._made.add(real := follow(path.parent, self._passed) / path.name)
        self._used.add(real.parent)
        return real

    def send(self, path: Path) -> set[Path]:
        """Returns its real path, and those of what its links lead to."""
        found = set(waiting := [follow(path, self._passed)])
        for real in waiting:
            self._sent.add(real)
            self._used.add(_folder_of(real))
            for link in (Path(name) for name, seen in survey(str(real)).items() if stat.S_ISLNK(seen.mode)):
                self._passed.add(link)
                target = follow(link, self._passed)
                if is_in(target, found) or link.is_relative_to(target) or not self.can_have(target):
                    continue
                self._used.add(_folder_of(target))
                if _is_shared(link, target):
                    found.add(target)
                    waiting.append(target)
        return found

    def finish(
        self, hidden: set[Path], software: set[Path], editable: set[Path]
    ) -> tuple[set[Path], list[Unsent], Outside, tuple[str, ...]]:
        """What to send, which holds no link, then all other names, and the job's `folders`.

        Snakemake seeks plugins in each folder of an `editable` one, so that gets no tripwire.
        """
        for folder in filter(self.can_have, editable):
            if any(each.is_relative_to(folder) for each in self._used):
                self._tops.add(folder)
            elif not is_in(folder, self._tops):
                self._passed.add(folder)  # so that its neighbours have their own wires
                software = software | {folder}
        self._used |= {each.parent for each in self._passed if len(each.parts) > 3}
        self._used |= {each.parent for each in self._software if _can_only_be_entered(each.parent)}
        self._used = {each for each in self._used if self.top_of(each) and not is_in(each, {Path(OWN)})}
        sent = self._without_links(outermost(self._sent))
        own = sent | (self._made - self._sent - self._passed)
        hidden, software = ({each.resolve() for each in paths} for paths in (hidden, software))
        listed = self._list(own, hidden, software)
        tops = outermost(set(filter(None, map(self.top_of, listed))))
        mounts, outside = self._around(tops, hidden, software)
        above = {each for folder in listed for each in (folder, *folder.parents)}
        links = set(filter(os.path.islink, self._passed))
        unlisted = _unlisted({*above, *(each.parent for each in links)})
        self.unlisted = tuple(sorted(map(str, unlisted)))
        outside -= unlisted
        outside |= {each for each in links if each.parent in unlisted and not is_in(each, mounts)}
        mounts |= {each for each in above - unlisted if each.parent in unlisted and is_in(each, mounts)}
        listed = {each for each in above if not is_in(each, own) and ".snakemake" not in each.parts}
        names = {str(each) for each in listed | self._passed if each.parent in listed and each not in own}
        owned = set(map(str, own))
        for folder in (each for each in listed if is_in(each, mounts)):
            names.update(each.path for each in self._in(folder) if each.path not in owned)
        unsent, wired = [], list[Path]()
        inside = tuple(f"{each}/" for each in mounts)
        installed = (each for path in self._software for each in (path, *path.parents))
        scratch, in_bulk = in_scratch({*mounts, *software, *installed}, self._named)
        for name in sorted(names - {"/"} | (whole := set(scratch))):
            with suppress(OSError):  # a temporary output has gone since
                mode, size, target = (status := os.lstat(name)).st_mode, 0, b""
                if stat.S_ISDIR(mode) and ((path := Path(name)) in listed or name in whole):
                    mode = mode & ~0o7000 | 0o700 if os.access(name, os.R_OK) else stat.S_IFDIR | 0o300
                elif not (name.startswith(inside) or name in whole):
                    continue
                elif stat.S_ISDIR(mode) and is_in(path, software):
                    if not is_in(path, self._tops):
                        continue
                    mode = stat.S_IFDIR | 0o300
                elif stat.S_ISDIR(mode):
                    wired.append(path)
                    continue
                elif stat.S_ISLNK(mode):
                    target = os.readlink(os.fsencode(name))
                else:  # a FIFO or a device is watched too
                    mode = (status := os.stat(name)).st_mode & 0o777 | stat.S_IFREG
                    size = status.st_size if stat.S_ISREG(status.st_mode) else 1
                unsent.append(Unsent(os.fsencode(name)[1:], mode, size, int(status.st_mtime), target))
        if len(wired := [*wired, *map(Path, in_bulk)]) > MOST_WIRES:
            raise _too_many(_fullest(wired))
        unsent += (Unsent(bytes(each)[1:], stat.S_IFDIR | 0o755, 0, 0, is_wire=True) for each in wired)
        return sent, unsent, _described(outside, self._labels), tuple(sorted(map(str, mounts)))

    def _in(self, folder: Path) -> list[os.DirEntry[str]]:
        if folder not in self._entries:
            self._entries[folder] = []
            with suppress(OSError), os.scandir(folder) as found:
                self._entries[folder] = [each for each in found if each.name not in _NEVER_LISTED]
        return self._entries[folder]

    def _without_links(self, paths: set[Path]) -> set[Path]:
        """A bundle would have a copy for each, so a folder that holds a link is sent name by name."""
        holders = {folder for each in self._passed if each.is_symlink() for folder in each.parents}
        whole, waiting = set(), list(paths)
        for path in waiting:
            if path in holders:
                self._used.add(path)
                waiting += (e for e in path.iterdir() if not e.is_symlink() and (e.is_file() or e.is_dir()))
            else:
                whole.add(path)
        return whole

    def _list(self, own: set[Path], hidden: set[Path], software: set[Path]) -> set[Path]:
        """The used folders and all below the tops, through links."""
        used = {each for folder in self._used for each in (folder, *folder.parents)}
        listed, others, count = set(self._used), Counter[Path](), 0
        waiting = [(each, each) for each in sorted(self._tops) if self.top_of(each)]
        seen = set(self._tops)
        for folder, branch in waiting:  # each with the first folder above it that is not used
            if is_in(folder, own) or ".snakemake" in folder.parts:
                continue
            listed.add(folder)
            if folder not in used:
                others[branch] += len(self._in(folder))
                if (count := count + len(self._in(folder))) > MOST_OTHER_NAMES:
                    raise _too_many(others.most_common(1)[0][0])
            for entry in (each for each in self._in(folder) if each.is_symlink() or each.is_dir()):
                path = follow(Path(entry), passed := set[Path]())
                if (is_in(path, software) and path not in used) or not self.can_have(path):
                    continue
                if path not in used and (is_in(path, hidden) or _can_only_be_entered(path)):
                    continue  # it gets a wire, or lies behind one
                listed.update(e.parent for e in passed if len(e.parts) > 3 and self.top_of(e.parent))
                if not os.path.isdir(path):
                    listed.update([path.parent] if os.path.exists(path) else ())
                elif path not in seen and not folder.is_relative_to(path):
                    seen.add(path)
                    waiting.append((path, path if folder in used else branch))
        return listed

    def _around(
        self, mounts: set[Path], hidden: set[Path], software: set[Path]
    ) -> tuple[set[Path], set[Path]]:
        """The mounts, some now higher, and the names in none."""
        in_var = (Path(each) for each in self._in(Path("/var")) if each.name not in _SYSTEMS_IN_VAR)
        loose = (
            *in_var,
            *(Path(disk) for each in self._in(Path("/run/media")) for disk in self._in(Path(each))),
            *map(Path, self._in(Path(f"/run/user/{os.getuid()}/gvfs"))),  # a desktop's network shares
        )
        names = {each for each in loose if not any(mount.is_relative_to(each) for mount in mounts)}
        for top in (Path(each) for each in self._in(_ROOT) if each.name not in _SYSTEMS):
            if top.name[0] == "." or top in mounts or top in software:
                continue
            is_shared = str(top) == DATA and self._objection(
                top
            )  # with the job's own, so it cannot be a link
            is_folder = (is_shared or not top.is_symlink()) and os.access(f"{top}/", os.R_OK)
            within = {each for each in mounts if each.is_relative_to(top)}
            is_large = is_folder and (top in hidden or max(len(self._in(top)), 10 * len(within)) > MANY)
            if within and is_large and not self._objection(top):
                mounts = mounts - within | {top}
            elif is_folder and (within or not is_large or self._objection(top)):
                names |= set(map(Path, self._in(top)))
            elif not within:
                names.add(top)
        names = {each for each in names if not (is_in(each, mounts | software) or self._objection(each))}
        if len(names) > MOST_OUTSIDE:
            raise _too_many(_fullest(names))
        return mounts, names


def _described(outside: set[Path], labels: set[Path]) -> Outside:
    added = [each for each in sorted({*added_to_the_system(), *labels}) if is_plain(str(each))]
    if len(added) > MOST_ADDED:
        raise TidepoolError(
            Code.TOO_LARGE,
            f"Over {MOST_ADDED} names in the system's folders belong to no package, so a job could miss "
            f"one and go on without it. The most are in {_fullest(added)}.",
        )
    found = Outside({}, {}, {str(each): os.path.isdir(each) for each in added})
    for path in sorted(outside):
        if path.parent.is_symlink():
            found.links[str(path)] = bytes(path.parent.resolve() / path.name)
        elif os.path.islink(path):
            found.links[str(path)] = os.readlink(bytes(path))
        else:
            found.wires[str(path)] = os.path.isdir(path)
    return found


def _fullest(paths: Iterable[Path]) -> Path:
    return Counter(each.parent for each in paths).most_common(1)[0][0]


def _folder_of(path: Path) -> Path:
    return path if os.path.isdir(path) else path.parent


def _can_only_be_entered(path: Path) -> bool:
    return os.path.isdir(path) and not os.access(path, os.R_OK) and os.access(path, os.X_OK)


def _unlisted(folders: set[Path]) -> set[Path]:
    found = set(filter(_can_only_be_entered, {*folders, *map(Path, ("/", "/var", *SCRATCH))}))
    if refused := [each for each in found if workdirs.objection_to_unlisted(str(each))]:
        raise TidepoolError(
            Code.INVALID,
            f"You cannot list {min(refused)}, so a job could miss a file there and go on without it. "
            "Run the workflow from a machine where you can.",
        )
    return found


def _is_shared(link: Path, target: Path) -> bool:
    """A link that came in an archive must not give away a key, so such a target is a placeholder."""
    above = (each for each in target.parents if not link.is_relative_to(each))
    try:
        for path in (*above, *map(Path, survey(str(target)))):
            require_shared(link, path, path.lstat())
    except (OSError, TidepoolError):
        return False
    return os.path.isfile(target) or os.path.isdir(target)


def _too_many(largest: Path) -> TidepoolError:
    return TidepoolError(
        Code.TOO_LARGE,
        "A job gets the name of each file in the project, so that it fails if it uses one that was not "
        f"sent. There are too many, and the most are in {largest}. If the rules declare "
        f"all that they use there, add --tidepool-hide {shlex.quote(os.path.relpath(largest))}",
    )
