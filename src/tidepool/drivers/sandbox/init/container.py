"""What process 1 does first if the job has a container: it leaves the host's files for the image's, for good.

From then on every path is the image's, so it must load no more code by a path.
"""

import ctypes
import os
import sys

from tidepool.drivers.sandbox.init.capabilities import keep_only
from tidepool.drivers.sandbox.init.seccomp import checked, libc

NEW_ROOT = "/container"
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
    if script and (shells := [shell for shell in _SHELLS if os.access(shell, os.X_OK)]):
        environment["TIDEPOOL_START"] = script  # since anyone on the host can read a command line
        command = [shells[0], "-c", 'eval "unset TIDEPOOL_START; $TIDEPOOL_START"', "sh", *command]
    sys.modules[init].main(command, environment, *order)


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
