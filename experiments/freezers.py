"""Which ways of stilling a process leave its blocked calls alone. As root; see journal/unseen-checkpoints.md.

python -m experiments.freezers [--v1 /sys/fs/cgroup/freezer] [--v2 /sys/fs/cgroup]
"""

import argparse
import os
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

from tidepool import process_tree
from tidepool.drivers.sandbox.freezer import Freezer

OPENING = """
import ctypes, os, select, signal, threading, time
libc = ctypes.CDLL(None)
def spin():
    while True: pass
threading.Thread(target=spin, daemon=True).start()
out, into = os.pipe()
"""
CALLS = {  # each prints whether it ran its course
    "pipe write": "threading.Timer(1.5, lambda: [os.read(out, 1 << 16) for _ in range(16)]).start()\n"
    "print(os.write(into, bytes(1 << 20)) == 1 << 20, flush=True); os._exit(0)",
    "sigtimedwait": "began = time.time(); libc.sigtimedwait(bytes(128), None, (ctypes.c_long * 2)(2, 0))\n"
    "print(time.time() - began > 1.9)",
    "epoll_wait": "poll = select.epoll(); print(libc.epoll_wait(poll.fileno(), bytes(16), 1, 2000) == 0)",
}


def with_sigstop(parent: int) -> None:
    process_tree.stop_tree(parent)
    process_tree.continue_tree(parent)


def with_our_freezer(parent: int) -> None:
    freezer = Freezer(parent)
    assert freezer.freeze()
    freezer.thaw()


def with_cgroup(root: Path, file: str, frozen: str, thawed: str, parent: int) -> None:
    (cgroup := root / f"tidepool-experiment-{os.getpid()}").mkdir()
    child = str(process_tree.children(parent)[0])
    try:
        (cgroup / "cgroup.procs").write_text(child)
        (cgroup / file).write_text(frozen)
        time.sleep(0.1)
        (cgroup / file).write_text(thawed)
        os.waitid(os.P_PID, parent, os.WEXITED | os.WNOWAIT)
    finally:
        cgroup.rmdir()


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--v1", type=Path)
parser.add_argument("--v2", type=Path)
roots = parser.parse_args()
ways = {"SIGSTOP": with_sigstop, "ours": with_our_freezer}
if roots.v1:
    ways["cgroup v1"] = partial(with_cgroup, roots.v1, "freezer.state", "FROZEN", "THAWED")
if roots.v2:
    ways["cgroup v2"] = partial(with_cgroup, roots.v2, "cgroup.freeze", "1", "0")
for way, still in ways.items():
    for call, source in CALLS.items():
        command = ["sh", "-c", '"$@"; :', "sh", sys.executable, "-c", OPENING + source]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as shell:
            time.sleep(0.7)
            still(shell.pid)
            print(f"{way}, {call}: {'left alone' if b'True' in shell.communicate()[0] else 'cut short'}")
