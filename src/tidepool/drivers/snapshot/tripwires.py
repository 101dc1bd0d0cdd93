"""Tells whether a job has looked at a folder whose names it was not sent. See `sandbox/init/wires.py`."""

import marshal
import os
import stat
import subprocess
import threading
from contextlib import suppress
from pathlib import Path

import msgspec

from tidepool.drivers.interface import Launch
from tidepool.drivers.sandbox import bubblewrap, own_files
from tidepool.drivers.sandbox.container import folder_in
from tidepool.drivers.sandbox.folders import open_under
from tidepool.drivers.sandbox.init import wires
from tidepool.drivers.snapshot.unlisted import is_hidden
from tidepool.files.containers import ROOT
from tidepool.model import workdirs
from tidepool.model.job_paths import SCRATCH, SCRATCH_FOLDERS
from tidepool.model.software_links import SoftwareLink, is_plain
from tidepool.model.unsent import MOST_ADDED, MOST_OUTSIDE, MOST_WIRES, OUTSIDE, SYSTEM_FOLDERS, Outside

_MOST_BYTES = 8 << 20
_MOST_SECONDS = 240
_IN_TURN = threading.Lock()  # since one job's mounts can spoil the check of another's


class Tripped(Exception):
    """The text says where the job looked."""


class Tripwires:
    def __init__(self, launch: Launch, in_state: list[str]) -> None:
        """Make it while nothing runs in the job's directory. Raises ValueError."""
        given = Outside({}, {}, {})
        with suppress(FileNotFoundError), open_under(launch.directory / "work", OUTSIDE) as file:
            given = msgspec.msgpack.decode(file.read(_MOST_BYTES), type=Outside)
        if len(in_state) > MOST_WIRES or len(given.wires) + len(given.links) > MOST_OUTSIDE:
            raise ValueError("it has too many tripwires or links")
        inside = [at for path in in_state if (at := _as_seen(launch, path))]
        # Bubblewrap would follow one link to make the other.
        if workdirs.overlap((*given.links, *given.wires)) or workdirs.overlap(inside):
            raise ValueError("one of its links or tripwires lies behind another")
        if not all(0 < len(to) < 4096 and 0 not in to for to in given.links.values()):
            raise ValueError("one of its links has no proper target")
        if any(len(os.fsencode(at)) > 4000 for at in inside):
            raise ValueError("one of its tripwires has too long a path")
        if len(given.added) > MOST_ADDED or not all(map(_is_in_the_system, given.added)):
            raise ValueError("it has too many tripwires in the system's folders, or one outside them")
        self._links = [
            SoftwareLink(at, os.fsdecode(to)) for at, to in given.links.items() if _is_free(launch, at)
        ]
        self._empty = {at: is_folder for at, is_folder in given.wires.items() if _is_free(launch, at)}
        own = [*bubblewrap.system_paths(launch), *launch.spec.mounts, *self._empty]
        own += (link.path for link in (*launch.spec.software_links, *self._links))
        self._empty |= {
            at: is_folder for at, is_folder in given.added.items() if _is_lacking(launch, at, own)
        }
        self._paths = [os.fsencode(at) for at in (*inside, *self._empty) if not is_hidden(launch.spec, at)]
        self._namespace: int | None = None
        self._lock = threading.RLock()

    def add_to(self, plan: bubblewrap.Plan) -> None:
        plan.links.extend(self._links)
        plan.empty.update(self._empty | {wires.SOURCE: True})

    def arm(self, init: int) -> None:
        """Call it before the job starts. They outlast the sandbox. It blocks, and raises OSError."""
        with self._lock:
            self.close()
            if self._paths:
                self._namespace = os.open(f"/proc/{init}/ns/mnt", os.O_RDONLY)
                self._run(self._namespace, self._paths, goes_on=True)

    def check(self, goes_on: bool) -> None:
        """While the job is still. It blocks, and raises `Tripped`, or OSError if it cannot tell."""
        with self._lock:
            if self._namespace is not None and (path := self._run(self._namespace, [], goes_on)):
                raise Tripped(f"it looked in {path.decode(errors='replace')[:1000]!r}, which was not sent")

    def close(self) -> None:
        with self._lock:
            if self._namespace is not None:
                os.close(self._namespace)
                self._namespace = None

    def _run(self, namespace: int, new: list[bytes], goes_on: bool) -> bytes:
        """Only a process with one thread can enter a user namespace."""
        order = (namespace, new, len(self._paths), goes_on)
        modules = own_files.init_with(wires.__name__, order, bubblewrap.PYTHON)
        try:
            with _IN_TURN:
                done = subprocess.run(
                    [bubblewrap.PYTHON, "-I", "-S", "-c", own_files.RUN_INIT, "0"],
                    input=modules,
                    capture_output=True,
                    pass_fds=[namespace],
                    timeout=_MOST_SECONDS,
                    check=False,
                )
        except subprocess.TimeoutExpired:
            raise OSError("its mounts took too long") from None
        if done.returncode:
            raise OSError(done.stderr.decode(errors="replace").strip().rpartition("\n")[2])
        return bytes(marshal.loads(done.stdout))


def _as_seen(launch: Launch, path: str) -> str:
    """Empty if the job cannot reach that part of its state."""
    top, _, rest = path.partition("/")
    at = os.path.join(SCRATCH_FOLDERS.get(top, launch.spec.work), rest)
    if top in SCRATCH_FOLDERS:
        return at if rest and not any(workdirs.overlap((at, each)) for each in launch.spec.mounts) else ""
    return at if top == "work" and rest and at.startswith(tuple(f"{e}/" for e in launch.spec.mounts)) else ""


def _is_in_the_system(at: str) -> bool:
    return is_plain(at) and os.path.dirname(at) in SYSTEM_FOLDERS and at not in SYSTEM_FOLDERS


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
    above = [folder_in(root, str(each)) for each in Path(at).parents]
    is_closed = any(~(root / each).stat().st_mode & stat.S_IROTH for each in above if each)
    is_taken = above[0] and os.path.lexists(root / above[0] / Path(at).name)
    return not (is_taken or is_closed)  # a folder that gains a name is made anew
