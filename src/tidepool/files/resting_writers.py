"""Finds programs that may write to a file again, though they have closed it, as a loop of `>>` does.

That is only a reason to watch the file for longer. It is refused only if it then changes.
"""

import os
import re
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path

from tidepool.process_tree import read, tree

SCRIPT_BYTES = 256 << 10
_WORD = re.compile(r"""[^\s'"`;|&<>()=,\0]+""")


def resting_writers(changed_at: Mapping[str, float], processes: Iterable[str]) -> Iterator[tuple[str, str]]:
    """Each path with a process that names it, began before it changed, and is still at work."""
    for process in processes:
        with suppress(OSError, IndexError):  # it has ended, or is another user's
            booted_at = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
            began_at = booted_at + int(_status(int(process))[19]) / os.sysconf("SC_CLK_TCK")
            later = {path for path, at in changed_at.items() if at >= began_at - 0.02}  # both go by ticks
            is_our_fork = later and read(f"/proc/{process}/cmdline") == read("/proc/self/cmdline")
            if later and not is_our_fork and (named := _named_by(process, later)):
                yield from ((path, process) for path in named if _is_at_work(int(process)))


def _status(process: int) -> list[str]:
    return read(f"/proc/{process}/stat").rpartition(")")[2].split()


def _named_by(process: str, paths: set[str]) -> set[str]:
    """In its arguments, or in the script that it runs."""
    folder = os.readlink(f"/proc/{process}/cwd")
    texts = os.fsdecode(Path(f"/proc/{process}/cmdline").read_bytes()).split("\0")
    script = Path(folder, next((each for each in texts[1:] if not each.startswith("-")), ""))
    is_ours = str(script).startswith(("/dev/fd/", "/dev/stdin", "/proc/self/"))  # as from `bash <(...)`
    if not is_ours and os.path.isfile(script) and script.stat().st_size <= SCRIPT_BYTES:
        texts.append(os.fsdecode(script.read_bytes()))
    words = {*texts, *_WORD.findall(" ".join(texts))}
    names = set(map(os.path.basename, words)) & set(map(os.path.basename, paths))
    named = {os.path.realpath(Path(folder, word)) for word in words if os.path.basename(word) in names}
    return {path for path in paths if os.path.basename(path) in names and os.path.realpath(path) in named}


def _is_at_work(process: int) -> bool:
    """It computes or sleeps for a set time, or a descendant does. An editor only waits for a key."""
    return any(
        _status(each)[:1] in (["R"], ["D"]) or "nanosleep" in read(f"/proc/{each}/wchan")
        for each in tree(process)
    )
