"""Finds the processes that a job's output passes through, and judges whether one may be keeping some back.

Only a program that is known to pass everything on is trusted. Its counters of bytes read and written cannot
tell: see journal/output-in-transit.md.
"""

import re
from collections.abc import Container
from contextlib import suppress
from pathlib import Path

from tidepool.host.runtime.folders import open_under
from tidepool.host.runtime.safe_points.processes import Channel, Job, Process, Thread, traffic

VOUCHED = "TIDEPOOL_UNBUFFERED=1"  # in a filter's environment
SHELLS = frozenset({"sh", "ash", "dash", "bash", "zsh"})
LAUNCHERS = re.compile(r"mpi(run|exec)(\..*)?|orte(run|d)|prte(run|d)?|prun|hydra_pmi_proxy")
MAX_SCRIPT_BYTES = 1 << 20
_FIRST_ASIDE = 10
_GREPS = frozenset({"grep", "egrep", "fgrep"})
_STATELESS_GREP = re.compile(r"-[aEeFGhiIoPsvwx]*|--(line-buffered|colou?r.*)")  # no counts or context


def abandoned(job: Job, outputs: Container[Channel]) -> dict[int, set[Channel]]:
    """By reader, those of the pipes whose writers have all gone. A restore would not fill them again."""
    written = {channel for process in job.values() for channel in process.writing().values()}
    left = {pid: {each for each in job[pid].reading().values() if each in outputs} - written for pid in job}
    return {pid: channels for pid, channels in left.items() if channels}


def downstream(job: Job, offerers: set[int], twins: set[int], kin: set[int]) -> dict[int, set[Channel]]:
    """The processes that can read what `kin` write as output, however indirectly, each with its inputs.

    A pipe is taken to carry output if it is its writer's stdout or stderr, or its reader's stdin, or has a
    name. Others, such as the queues of `multiprocessing`, are the program's own affair, as its memory is.
    """
    readers: dict[Channel, dict[int, list[int]]] = {}
    for process in job.values():
        for number, channel in process.reading().items():
            is_leaked = number and process.pid in offerers | twins and _is_read_above(job, process, channel)
            if (
                number not in (1, 2) and not is_leaked
            ):  # the first are a socket or FIFO that is open both ways
                readers.setdefault(channel, {}).setdefault(process.pid, []).append(number)
    (inputs, feeders), ancestors = upstream(job, offerers), job.ancestors(offerers)
    found: dict[int, set[Channel]] = {}
    writers = list(kin)
    for writer in writers:
        for number, channel in job[writer].writing().items():
            for pid, numbers in readers.get(channel, {}).items() if channel not in inputs else ():
                is_fed = (pid in offerers and writer not in offerers) or (
                    pid in twins and writer in ancestors
                )
                if pid == writer or pid in feeders or is_fed:
                    continue
                if _carries_output(job[pid], numbers, channel, _is_stdout(job[writer], number)):
                    writers += [] if pid in found or pid in kin else [pid]
                    found.setdefault(pid, set()).add(channel)
    if any(LAUNCHERS.fullmatch(job[pid].name) for pid in found):  # which pass output on among themselves
        for process in job.values():
            if LAUNCHERS.fullmatch(process.name):
                others = {channel for number, channel in process.reading().items() if number}
                found[process.pid] = others - inputs
    return found


def own_outputs(job: Job, process: Process) -> list[int]:
    """The descriptors by which it alone can read its own stdout or stderr, as to capture C's output."""
    outputs = {
        each for number, each in process.writing().items() if number in (1, 2) and each.kind != "socket"
    }
    outputs -= {each for other in job.values() if other is not process for each in other.reading().values()}
    return [number for number, each in process.reading().items() if each in outputs and number not in (1, 2)]


def _is_read_above(job: Job, worker: Process, channel: Channel) -> bool:
    """MPICH leaves one rank's stdout open in the next. The ancestor is judged as its reader."""
    above = (job[pid].reading().values() for pid in job.ancestors([worker.pid]))
    return channel.kind == "pipe" and any(channel in channels for channels in above)


def _is_stdout(writer: Process, number: int) -> bool:
    """Or stderr. A shell moves them aside during a redirection, such as that of its offer."""
    return number in (1, 2) or (writer.name in SHELLS and number >= _FIRST_ASIDE)


def _carries_output(reader: Process, numbers: list[int], channel: Channel, is_stdout: bool) -> bool:
    is_named_input = channel.kind == "fifo" and channel not in reader.writing().values()
    return is_stdout or 0 in numbers or is_named_input


def upstream(job: Job, offerers: set[int]) -> tuple[set[Channel], set[int]]:
    """The pipes that the offerers only read, and the processes whose stdout leads into those."""
    own = {channel for pid in offerers for channel in job[pid].writing().values()}
    inputs = {channel for pid in offerers for channel in job[pid].reading().values()} - own
    feeders: set[int] = set()
    while more := {pid for pid in job.keys() - feeders - offerers if job[pid].writing().get(1) in inputs}:
        feeders |= more
        inputs |= {channel for pid in more for channel in job[pid].reading().values()} - own
    return inputs, feeders


def may_collect_lines(process: Process) -> bool:
    """Bash's `mapfile` reads as `read` does, so what that shell wrote earlier says nothing."""
    if process.name != "bash":
        return False
    texts = list(process.command)
    for word in process.command[1:]:  # a subshell has closed its script
        path = f"/proc/{process.pid}/{'root' if word.startswith('/') else 'cwd'}"
        with suppress(OSError, ValueError), open_under(Path(path), word.lstrip("/")) as file:
            texts.append(file.read(MAX_SCRIPT_BYTES).decode(errors="replace"))
    return any("mapfile" in text or "readarray" in text for text in texts)


def passes_all_on(
    process: Process, threads: list[Thread], descriptors: Container[int], wrote_before: int
) -> bool:
    """Whether a process that is waiting for input has written all that it will for what it has read."""
    name, options = process.name, [word for word in process.command[1:] if word.startswith("-")]
    if name == "tee" or LAUNCHERS.fullmatch(name) or process.has_variable(VOUCHED):
        return True
    if name == "cat":
        return set(options) <= {"-", "-u"}
    if name in _GREPS:
        return "--line-buffered" in options and all(map(_STATELESS_GREP.fullmatch, options))
    if name in SHELLS:  # `read` takes a byte at a time, and `$(...)`, which keeps it all, takes more
        arguments, counted = threads[0].call.arguments, traffic(process.pid)
        only_collects = counted.written <= wrote_before and counted.read > 0
        return arguments[0] in descriptors and arguments[2] == 1 and not only_collects
    return False
