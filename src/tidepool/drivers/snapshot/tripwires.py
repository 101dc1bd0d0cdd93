"""Tells whether a job has looked in a folder whose names it was not sent. See journal/unsent-files.md.

The folder is a link to a wire, which is a link to nothing. The kernel stamps a link's access time when it is
followed, and a decoy's when it is listed. Each is on a tmpfs that only the sandbox has mounted.
"""

import os
import stat
from contextlib import suppress
from pathlib import Path

import msgspec

from tidepool.drivers.interface import Launch
from tidepool.drivers.sandbox import bubblewrap
from tidepool.drivers.sandbox.folders import open_under, reached
from tidepool.files.containers import ROOT
from tidepool.model import workdirs
from tidepool.model.job_paths import DECOY, SCRATCH, SCRATCH_FOLDERS
from tidepool.model.software_links import SoftwareLink, is_plain
from tidepool.model.unsent import (
    MOST_ADDED,
    MOST_DECOYS,
    MOST_LINKS,
    MOST_WIRES,
    OUTSIDE,
    SYSTEM_FOLDERS,
    WIRES,
    Outside,
)

_MOST_BYTES = 8 << 20
_PROOF = "proof"  # a wire that the host trips itself
# No file has so long a name. So a job that replaces a wire cannot put code where process 1 would load it.
_DEAD_END = "-" * 256


class Tripped(Exception):
    """The text says where the job looked."""


class Tripwires:
    def __init__(self, launch: Launch) -> None:
        """Make it while nothing runs in the job's directory. Raises ValueError."""
        given = Outside([], {}, [])
        with suppress(FileNotFoundError), open_under(launch.directory / "work", OUTSIDE) as file:
            given = msgspec.msgpack.decode(file.read(_MOST_BYTES), type=Outside)
        targets, decoys = given.links.values(), [f"{os.fsdecode(each)}/{DECOY}" for each in given.decoys]
        if len(given.wires) > MOST_WIRES or len(targets) > MOST_LINKS or len(decoys) > MOST_DECOYS:
            raise ValueError("it has too many tripwires or links")
        if workdirs.overlap((*given.links, *decoys)):  # bubblewrap would follow one link to make the other
            raise ValueError("one of its links or decoys lies behind another")
        if not all(0 < len(to) < 4096 and 0 not in to for to in targets):
            raise ValueError("one of its links has no proper target")
        self._links = {at: os.fsdecode(to) for at, to in given.links.items() if _is_free(launch, at)}
        self._decoys = [at for at in decoys if _is_laid_out(launch, at) or _is_free(launch, at)]
        if len(given.added) > MOST_ADDED or not all(_is_in_the_system(at) for at, _ in given.added):
            raise ValueError("it has too many tripwires in the system's folders, or one outside them")
        own = [*bubblewrap.system_paths(launch), *launch.spec.mounts, *self._links, *self._decoys]
        own += (link.path for link in launch.spec.software_links)
        self._added = [
            SoftwareLink(at, f"{WIRES}/{number}/{_DEAD_END}")
            for at, number in dict(given.added).items()
            if _is_lacking(launch, at, own)
        ]
        self._beside = sorted({f"{os.path.dirname(link.path)}/{DECOY}" for link in self._added})
        self._decoys += self._beside
        self._folders = {str(number): os.fsdecode(path) for number, path in enumerate(given.wires)}
        self._held: dict[str, int] = {}
        self._are_held = False

    def add_to(self, plan: bubblewrap.Plan) -> None:
        plan.links.extend(self._added)
        plan.beside_links.extend(self._beside)
        plan.last_options.extend(self._options())

    def _options(self) -> list[str]:
        """For bubblewrap. The mounts are writable, or no access time would be kept."""
        mounts = (WIRES, *self._decoys)
        links = {f"{WIRES}/{name}": "-" for name in (_PROOF, *self._folders)} | self._links
        return [
            *(word for at in mounts for word in ("--size", "4096", "--tmpfs", at)),
            *(word for at, to in links.items() for word in ("--symlink", to, at)),
            *(word for at in mounts for word in ("--chmod", "555", at)),
        ]

    def hold(self, init: int) -> None:
        """Call it before the job starts. The hold outlasts the sandbox."""
        self.close()
        for at in (*self._decoys, WIRES):
            self._held[at] = os.open(f"/proc/{init}/root{at}", os.O_PATH | os.O_DIRECTORY)
        os.readlink(_PROOF, dir_fd=self._held[WIRES])  # which stamps it as following it does
        self._are_held = True

    def check(self) -> None:
        """Raises `Tripped`, or OSError if it cannot tell."""
        if not self._are_held:
            return
        wires = self._held[WIRES]
        if set(os.listdir(f"/proc/self/fd/{wires}")) != {_PROOF, *self._folders}:
            raise Tripped(f"it changed {WIRES}")
        if not _is_stamped(os.lstat(_PROOF, dir_fd=wires)):
            raise OSError("no access times are kept")
        for name, folder in self._folders.items():
            if _is_stamped(os.lstat(name, dir_fd=wires)):
                raise Tripped(f"it looked in {_shown(folder)}, which was not sent")
        for at in self._decoys:
            if _is_stamped(os.fstat(self._held[at])):
                raise Tripped(f"it searched {_shown(os.path.dirname(at))}, of which only a part was sent")

    def close(self) -> None:
        self._are_held = False
        while self._held:
            os.close(self._held.popitem()[1])


def _is_stamped(status: os.stat_result) -> bool:
    return status.st_atime_ns != status.st_mtime_ns


def _shown(path: str) -> str:
    return repr(path.encode(errors="replace").decode()[:1000])


def _is_laid_out(launch: Launch, at: str) -> bool:
    """As a folder in one of the job's own, with no link on the way."""
    if at.startswith(tuple(f"{each}/" for each in launch.spec.folders)):
        with suppress(OSError), reached(launch.directory / "work", at[1:]) as found:
            return found.is_dir()
    for name, top in SCRATCH_FOLDERS.items():
        if at == f"{top}/{DECOY}":
            with suppress(OSError), reached(launch.directory / name, DECOY) as found:
                return found.is_dir()
    return False


def _is_in_the_system(at: str) -> bool:
    folder, name = os.path.split(at)
    return is_plain(at) and folder in SYSTEM_FOLDERS and at not in SYSTEM_FOLDERS and name != DECOY


def _is_lacking(launch: Launch, at: str, own: list[str]) -> bool:
    """What the host or the image has installed at that path stays. Only the host's /usr is shown whole."""
    if any(workdirs.overlap((at, other)) for other in own if other != "/usr"):
        return False
    folder = os.path.dirname(at)
    if launch.container:  # whose PATH may seek its own programs there first
        names = [f"{each}/{os.path.basename(at)}" for each in ("/bin", "/sbin", "/usr/bin", "/usr/sbin")]
        return all(_has_room(launch.container / ROOT, each) for each in (at, *names * folder.endswith("bin")))
    return not at.startswith("/usr/") or (os.path.realpath(folder) == folder and _has_room(Path("/"), at))


def _is_free(launch: Launch, at: str) -> bool:
    """What the sandbox, the software or the image has at a path stays."""
    spec = launch.spec
    taken = (*spec.mounts, *SCRATCH, *(link.path for link in spec.software_links))
    if workdirs.objection(spec, at) or any(workdirs.overlap((at, other)) for other in taken):
        return False
    return not launch.container or _has_room(launch.container / ROOT, at)


def _has_room(root: Path, at: str) -> bool:
    path, *above = (root / str(each)[1:] for each in (Path(at), *Path(at).parents))
    is_closed = any(~each.stat().st_mode & stat.S_IROTH for each in above if os.path.exists(each))
    return not (os.path.lexists(path) or is_closed)  # a folder that gains a name is made anew
