"""Closes the folders of jobs' processes in /proc to the machine's other users, and changes nothing else.

That is what `hidepid=1` does to every process. It takes root, and lasts until the pins are deleted.
See journal/hiding-jobs.md.
"""

import errno
import shutil
from pathlib import Path

from tidepool.drivers.sandbox.guards.bpf import (
    BELOW,
    CURRENT_USER,
    EQUAL,
    FIND,
    PUT,
    REMOVE,
    UNEQUAL,
    Program,
    Table,
)

PINS = Path("/sys/fs/bpf/tidepool")
MAX_TASKS, MAX_INODES = 1 << 16, 1 << 15
# Daemons such as polkit and earlyoom must see jobs. Some get their numbers from systemd as they start.
FIRST_PERSON, DYNAMIC_USERS = 1000, range(61184, 65520)
_KEY = 1  # a slot


def hide(user: int, pins: Path = PINS) -> None:
    """All that `user` starts from now on. A task and an inode go by their addresses in the kernel."""
    tasks, inodes = Table(MAX_TASKS, is_secret=True), Table(MAX_INODES, is_secret=True)
    pins.mkdir()
    try:
        for name, code in {
            "task_free": _forget(tasks),
            "inode_free": _forget(inodes),
            "task_alloc": _at_birth(tasks, user),
            "task_to_inode": _at_look_up(tasks, inodes, user),
            "inode_permission": _at_use(inodes, user),
        }.items():
            code.pin_to_function(f"security_{name}", pins / name, may_refuse=name == "inode_permission")
    except OSError:
        shutil.rmtree(pins)
        raise


def _forget(table: Table) -> Program:
    code = Program()
    _take(code, 0)
    code.use(table, REMOVE, _KEY)
    return code


def _at_birth(tasks: Table, user: int) -> Program:
    """Before the task has a pid, so that there is no moment at which it shows."""
    code = _forget(tasks)
    _ask_user(code)
    code.jump_if(0, UNEQUAL, user, "end")
    code.use(tasks, PUT, _KEY, _KEY)
    return code


def _at_look_up(tasks: Table, inodes: Table, user: int) -> Program:
    """The kernel does this at each look-up of a task's folder, so only strangers' need be noted."""
    code = Program()
    _only_for_strangers(code, user)
    _take(code, 0)
    code.use(tasks, FIND, _KEY)
    _take(code, 1)
    code.jump_if(0, EQUAL, 0, "another's")
    code.use(inodes, PUT, _KEY, _KEY)
    code.jump("end")
    code.label("another's")
    code.use(inodes, REMOVE, _KEY)
    return code


def _at_use(inodes: Table, user: int) -> Program:
    code = Program()
    _only_for_strangers(code, user)
    _take(code, 0)
    code.use(inodes, FIND, _KEY)
    code.jump_if(0, EQUAL, 0, "end")
    code.finish(-errno.EPERM)
    return code


def _only_for_strangers(code: Program, user: int) -> None:
    _ask_user(code)
    code.jump_if(0, EQUAL, user, "end")
    code.jump_if(0, BELOW, FIRST_PERSON, "end")
    code.add(0, -DYNAMIC_USERS.start)
    code.jump_if(0, BELOW, len(DYNAMIC_USERS), "end")


def _ask_user(code: Program) -> None:
    code.call(CURRENT_USER)
    code.keep_low_half(0)


def _take(code: Program, argument: int) -> None:
    code.load(1, 6, 8 * argument)
    code.store(_KEY, 1)
