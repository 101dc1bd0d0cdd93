"""When each process and thread started, and the CPU time that it has spent."""

import os

from tidepool.drivers.snapshot.identity.layout import TASK, TICK
from tidepool.drivers.snapshot.identity.shim import Shim

_PARENT, _CHILDREN_FAULTS, _USER, _CHILDREN_USER, _START = 4, 11, 14, 16, 22


def measure(shim: Shim, processes: list[int], rounding: int = TICK) -> list[list[int]]:
    """Each thread's id, parent and start, and nine times. /proc rounds those down, and none may go back."""

    def times(fields: list[bytes], first: int, more: int) -> list[int]:
        return [int(ticks) * TICK + more for ticks in fields[first : first + 2]]

    rows = []
    for process in processes:
        whole, total = shim.stat_fields(f"/proc/{process}/stat"), shim.cpu_time(process)
        own = times(whole, _USER, rounding)
        children = times(whole, _CHILDREN_USER, rounding * bool(int(whole[_CHILDREN_FAULTS])))
        for thread in map(int, os.listdir(f"/proc/{process}/task")):
            fields = shim.stat_fields(f"/proc/{process}/task/{thread}/stat")
            spent = times(fields, _USER, rounding)
            parent = int(whole[_PARENT]) if thread == process else 0
            rows.append(
                [
                    thread,
                    parent,
                    int(fields[_START]),
                    total,
                    *own,
                    shim.thread_time(process, thread),
                    *spent,
                    0,
                    *children,
                ]
            )
    return rows


def corrections(shim: Shim, processes: list[int], saved: list[list[int]]) -> bytes:
    """The table's rows, from what was measured at the snapshot."""
    now = {row[0]: row for row in measure(shim, processes, rounding=0)}
    rows = []
    for thread, parent, start, *spent in saved:
        if thread in now:
            _, _, real_start, *real = now[thread]
            more = (max(0, before - after) for before, after in zip(spent, real, strict=True))
            rows.append(TASK.pack(thread, parent, real_start, start, *more))
    return b"".join(rows)
