"""What every thread under a process is doing, kept when a job does not end: the pool is gone afterwards."""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from tidepool import process_tree

_FIELDS = ("Name", "State", "PPid", "TracerPid", "SigPnd", "ShdPnd", "SigBlk", "voluntary_ctxt_switches")


def processes_under(root: int) -> str:
    return "\n".join(line for pid in process_tree.tree(root) for line in _process(pid))


def _process(pid: int) -> Iterator[str]:
    yield f"{pid}: " + _shown(f"/proc/{pid}/cmdline").replace("\0", " ")[:300]
    with suppress(OSError):  # it may end meanwhile
        for name in os.listdir(f"/proc/{pid}/fd"):
            yield f"  fd {name}: {os.readlink(f'/proc/{pid}/fd/{name}')}"
    for thread in process_tree.threads(pid):
        folder = f"/proc/{pid}/task/{thread}"
        status = process_tree.read_fields(f"{folder}/status")
        yield f"  thread {thread}: " + ", ".join(f"{name} {status.get(name)}" for name in _FIELDS)
        for name in ("wchan", "syscall", "stack"):
            yield f"    {name}: " + " ".join(_shown(f"{folder}/{name}").split())


def _shown(path: str) -> str:
    try:
        return Path(path).read_text(errors="replace")
    except OSError as error:  # only root may read a stack
        return f"({error.strerror})"
