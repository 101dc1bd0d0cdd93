"""What process 1 does first if the job has a container: it leaves the host's files for the image's, for good.

From then on every path is the image's, so it must load no more code by a path.
"""

import ctypes
import os
import stat
import sys

from tidepool.drivers.sandbox.init.capabilities import keep_only
from tidepool.drivers.sandbox.init.seccomp import checked, libc

NEW_ROOT = "/container"
HOME = "/tmp/home"  # in place of the image's, which is read-only
IMAGES_HOME = "_TIDEPOOL_IMAGES_HOME"  # a variable that the job does not get
_MOST_NAMES, _SMALL_BYTES = 1000, 16 << 10
_NEW_MOUNTS, _RECURSIVE_BIND, _DETACH = 0x20000, 0x5000, 2
_SHELLS = ("/bin/bash", "/bin/sh")


def main(
    init: str,
    is_privileged: bool,
    script: str,
    command: "list[str]",
    environment: "dict[str, str]",
    *order: object,
) -> None:
    """Goes on as the module `init`. Any `script` is for the image's shell, which then becomes the command."""
    __import__(init)
    _load_the_rest()
    _change_root()
    if not is_privileged:
        keep_only(0)
    if (home := environment.pop(IMAGES_HOME, None)) is not None and environment["HOME"] == HOME:
        _make_home(home)
    if script and (shells := [shell for shell in _SHELLS if os.access(shell, os.X_OK)]):
        environment["TIDEPOOL_START"] = script  # since anyone on the host can read a command line
        command = [shells[0], "-c", 'eval "unset TIDEPOOL_START; $TIDEPOOL_START"', "sh", *command]
    sys.modules[init].main(command, environment, *order)


def _make_home(images: str) -> None:
    """With the image's folders and small files, and links to the rest. A restored job has it already."""
    if os.path.lexists(HOME):
        return
    os.mkdir(HOME)
    paths = _names_in(images, "")
    for path in paths:
        source, target = images + path, HOME + path
        try:
            status = os.lstat(source)
            if (
                stat.S_ISDIR(status.st_mode)
                and len(paths) + len(inner := _names_in(images, path)) < _MOST_NAMES
            ):
                os.mkdir(target)
                paths += inner
            elif (
                stat.S_ISREG(status.st_mode) and status.st_size <= _SMALL_BYTES and not status.st_mode & 0o111
            ):
                with open(source, "rb") as reader, open(target, "wb") as writer:
                    writer.write(reader.read())
                os.utime(target, ns=(status.st_atime_ns, status.st_mtime_ns))
            else:
                os.symlink(source, target)
        except OSError:  # the job may not need it
            continue


def _names_in(top: str, path: str) -> "list[str]":
    try:
        return [f"{path}/{name}" for name in sorted(os.listdir(top + path))[:_MOST_NAMES]]
    except OSError:
        return []


def _load_the_rest() -> None:
    __import__("warnings")  # for `os.execvpe`
    for codec in ("unicode_escape", "latin-1"):
        "a".encode(codec)
    ctypes.CDLL("libgcc_s.so.1")  # which the C library would load to end a thread
    sys.meta_path.clear()


def _change_root() -> None:
    """Bubblewrap's mounts may belong to an outer user namespace, hence the copies."""
    checked(libc.unshare(_NEW_MOUNTS))
    checked(libc.mount(NEW_ROOT.encode(), NEW_ROOT.encode(), None, ctypes.c_ulong(_RECURSIVE_BIND), None))
    os.chdir(NEW_ROOT)
    checked(libc.pivot_root(b".", b"."))
    checked(libc.umount2(b".", _DETACH))
    os.chdir("/")
