"""Installed software names the folder that it was installed in. A job finds a link to /software there."""

from typing import NamedTuple

from tidepool.model.job_paths import DATA, OWN_SOFTWARE, SCRATCH, SOFTWARE, WORK

MAX_SOFTWARE_LINKS = 64
_MAX_PATH_BYTES, _MAX_NAME_BYTES = 1024, 255
_NEEDED_WHOLE = (WORK, DATA, OWN_SOFTWARE, *SCRATCH, "/var/tmp", "/usr/local", "/usr/share", "/run")
_OPEN = ("/usr/local", "/usr/share", "/dev/shm")
# The sandbox's own process 1 loads its code from these, before the job is confined.
_CLOSED = (
    *SOFTWARE,
    "/usr/local/lib",
    "/etc",
    "/proc",
    "/sys",
    "/dev",
    "/run/tidepool",
    "/run/tidepool-files",
)


class SoftwareLink(NamedTuple):
    path: str
    target: str  # /software, or a folder in it

    @property
    def is_allowed(self) -> bool:
        nearest = max(
            (each for each in (*_OPEN, *_CLOSED) if is_within(self.path, each)), key=len, default=None
        )
        return (
            all(map(is_plain, self))
            and is_within(self.target, OWN_SOFTWARE)
            and nearest not in _CLOSED
            and not any(is_within(needed, self.path) for needed in _NEEDED_WHOLE)
        )

    def is_below(self, folder: str) -> bool:
        return self.path.startswith(f"{folder.rstrip('/')}/")


def is_within(path: str, folder: str) -> bool:
    """Of plain paths. `PurePosixPath` would take a hundred times as long, on the leader's loop."""
    return path == folder or path.startswith(f"{folder}/")


def is_plain(path: str) -> bool:
    root, *names = path.split("/")
    return (
        bool(names and not root and path.isprintable())
        and len(path.encode()) <= _MAX_PATH_BYTES
        and all(name not in ("", ".", "..") and len(name.encode()) <= _MAX_NAME_BYTES for name in names)
    )
