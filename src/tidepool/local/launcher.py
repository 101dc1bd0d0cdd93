"""Starts nodes by forking them from one process that has already imported their code.

A forked node starts at once and shares that code's memory, so thousands fit on one machine. Each becomes
a session of its own with its output in its folder, and the launcher then ends.
"""

import fcntl
import gc
import os
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import msgspec

from tidepool.local.processes import Process, kill
from tidepool.model.errors import Code, TidepoolError

LOG_FILE = "node.log"
MANY_NODES = 16
_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",  # or numpy starts a thread a core, in every node
    "TIDEPOOL_UNSAFE_HOSTS": "1",  # anyone may try a pool, without root
}


def launch(lock: Path, folders: Sequence[Path], module: str = __name__) -> None:
    """Starts those that are not running. Launchers that name the same `lock` take turns."""
    if not folders:
        return
    # It is never interrupted, not even by Ctrl-C, or a node could be started and not recorded.
    with subprocess.Popen(
        [sys.executable, "-P", "-m", module, lock],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        start_new_session=True,
        cwd="/",
        env=os.environ | _ENVIRONMENT,
    ) as launcher:
        _, complaint = launcher.communicate(msgspec.json.encode([str(folder) for folder in folders]))
    if launcher.returncode:
        raise TidepoolError(Code.UNFIT_MACHINE, f"Cannot start nodes: {complaint.decode().strip()}")


def _main() -> None:
    from tidepool.node.folder import Folder
    from tidepool.node.roles import entry_of
    from tidepool.node.running import run_node

    folders = [Folder.load(Path(path)) for path in msgspec.json.decode(sys.stdin.buffer.read())]
    entries = {role: entry_of(role) for role in {folder.identity.role for folder in folders}}
    if len(folders) >= MANY_NODES:
        import numpy  # noqa: F401  each busy agent would import its own
    gc.freeze()  # or a node's first collection would copy every shared page
    lock = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
    fcntl.flock(lock, fcntl.LOCK_EX)
    for folder in folders:
        if Process.of_node(folder.path) is None and _fork_node(folder.path):
            os.close(lock)
            run_node(folder, entries[folder.identity.role])
            return


def _fork_node(folder: Path) -> bool:
    """True in the node."""
    if pid := os.fork():
        if process := Process.find(pid):
            try:
                process.record_as_node(folder)
            except OSError as error:
                kill([process])  # or no command could find it again
                problem = f"{folder.name} was not started: cannot write in {folder}: {error.strerror}."
                raise TidepoolError(Code.UNFIT_MACHINE, problem) from None
        return False
    os.setsid()
    with open(os.devnull) as nothing, (folder / LOG_FILE).open("a") as log:
        os.dup2(nothing.fileno(), sys.stdin.fileno())
        os.dup2(log.fileno(), sys.stdout.fileno())
        os.dup2(log.fileno(), sys.stderr.fileno())
    return True


if __name__ == "__main__":
    try:
        _main()
    except TidepoolError as error:
        sys.exit(error.message)
