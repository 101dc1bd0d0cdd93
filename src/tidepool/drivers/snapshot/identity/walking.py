"""Which files a snapshot knows by their identity."""

import _socket
import os

from tidepool.drivers.sandbox.init import wires, work
from tidepool.drivers.snapshot.identity.shim import Shim
from tidepool.model.job_paths import SOFTWARE

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from collections.abc import Iterator

WRITABLE = [os.fsencode(path) for path in work.WRITABLE]
HOSTS = [os.fsencode(path) for path in SOFTWARE]
MOST_READ_ONLY = 500_000  # names in one mount. A larger one is treated as the host's software is.
_LIVE = [b"/proc", b"/dev/pts", b"/dev/mqueue"]
_OURS = [b"/dev", b"/run"]
_wires: dict[bytes, list[bytes]] = {}  # their names, by folder


def is_under(path: bytes, tops: list[bytes]) -> bool:
    return any(path == top or path.startswith(top + b"/") for top in tops)


def note_container() -> None:
    """Its /usr and the like are the job's own, and the same on every host."""
    HOSTS.clear()


def is_live(path: bytes) -> bool:
    """The kernel makes it up, and lists it alike everywhere."""
    return is_under(path, _LIVE)


def mount_points() -> list[bytes]:
    return sorted(filter(os.path.exists, wires.mount_points() - wires.mounted()))


def find_wires() -> None:
    """Before each round of listings, as the job may have renamed a folder above one."""
    _wires.clear()
    for folder, name in map(os.path.split, wires.mounted()):
        _wires.setdefault(folder, []).append(name)


def read_only_trees(mounts: list[bytes]) -> list[bytes]:
    """The job's software and data, and the sandbox's own few files. The host's is too large to walk."""
    others = [*WRITABLE, *_LIVE, *HOSTS]
    return [path for path in mounts if not is_under(path, others) and os.path.isdir(path)]


def fixed_trees(mounts: list[bytes]) -> list[bytes]:
    """Those that nothing changes during a restore."""
    others = set(mounts) - set(
        trees := [path for path in read_only_trees(mounts) if not is_under(path, _OURS)]
    )
    return [top for top in trees if not any(each.startswith(os.path.join(top, b"")) for each in others)]


def open_folder(path: bytes) -> int:
    flags = os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW
    try:
        return os.open(path, flags | os.O_NOATIME)
    except PermissionError:
        return os.open(path, flags)


def listing(shim: Shim, path: bytes, names_all: bool) -> tuple[bytes, list[bytes]]:
    folder = open_folder(path)
    try:
        return shim.describe_entries(folder, shim.key(0, path), names_all, _wires.get(path, []))
    finally:
        os.close(folder)


def walk(shim: Shim, top: bytes, mounts: list[bytes]) -> "Iterator[tuple[bytes, bytes]]":
    """Each folder's path and records."""
    paths = [top]
    while paths:
        try:
            records, folders = listing(shim, path := paths.pop(), names_all=False)
        except OSError as error:
            if top in WRITABLE:
                raise OSError(error.errno, error.strerror, os.fsdecode(path)) from None
            continue  # nor can the job read it
        yield path, records
        paths += [inner for name in folders if (inner := os.path.join(path, name)) not in mounts]


def kernel_devices() -> dict[str, int]:
    """Of the file systems that are mounted nowhere, a descriptor each."""
    pipe, other_end = os.pipe()
    os.close(other_end)
    return {"pipe": pipe, "socket": _socket.socket(_socket.AF_UNIX).detach(), "memory": os.memfd_create("")}


def devices(shim: Shim) -> dict[str, bytes]:
    """A record for each file system, by its mount point or its kind."""
    found = {os.fsdecode(path): shim.describe(path) for path in mount_points()}
    for kind, descriptor in kernel_devices().items():
        found[kind] = shim.describe(b"/proc/self/fd/%d" % descriptor)
        os.close(descriptor)
    return found
