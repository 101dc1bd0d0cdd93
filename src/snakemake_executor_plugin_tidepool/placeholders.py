"""Which names a Snakemake job sees of the files that it is not sent.

Opening a name that is absent leaves no trace, so a job gets every name in the project or is refused.
"""

import os
import shlex
import stat
from collections import Counter
from contextlib import suppress
from pathlib import Path

from snakemake_executor_plugin_tidepool.paths import is_in
from tidepool.client import Code, TidepoolError
from tidepool.model.unsent import Unsent

MOST_OTHER_NAMES = 100_000  # in folders that nothing was seen to use
_NEVER_LISTED = (".snakemake", "__pycache__")


def placeholders(
    root: Path, used: set[Path], tops: set[Path], own: set[Path], more: set[Path], hidden: set[Path]
) -> list[Unsent]:
    """All in the `used` folders and below `tops`, and `more`, but nothing of the job's `own`.

    Each comes after its folder. A folder whose names are left out, as the `hidden` are, cannot be listed.
    """
    used = {
        each for each in used if not is_in(each, own) and ".snakemake" not in each.relative_to(root).parts
    }
    more = {each for each in more if each.name not in _NEVER_LISTED}
    owned, names = (
        set(map(str, own)),
        {str(each) for each in used | more if (each in used or each.parent in used) and not is_in(each, own)},
    )
    listed, others, count = set[Path](), Counter[Path](), 0
    waiting = [(each, each) for each in sorted(used)]  # each with the first folder above it that is not used
    for folder, branch in waiting:
        with suppress(OSError), os.scandir(folder) as found:
            entries = [each for each in found if each.name not in _NEVER_LISTED and each.path not in owned]
            listed.add(folder)
            names.update(each.path for each in entries)
            if folder not in used:
                others[branch] += len(entries)
                if (count := count + len(entries)) > MOST_OTHER_NAMES:
                    raise _too_many(others.most_common(1)[0][0])
            for path in map(Path, filter(_leads_down, entries) if is_in(folder, tops) else ()):
                if path not in used and not is_in(path, hidden):
                    waiting.append((path, path if folder in used else branch))
    unsent, start = [], len(os.fsencode(root)) + 1
    for name in sorted(names - {str(root)}):
        with suppress(OSError):  # a temporary output has gone since
            mode = (status := os.stat(name)).st_mode
            if stat.S_ISDIR(mode):
                mode = stat.S_IFDIR | (mode & 0o777 | 0o700 if Path(name) in listed else 0o300)
            size = status.st_size if stat.S_ISREG(mode) else 1  # so that a FIFO or a device is watched too
            unsent.append(Unsent(os.fsencode(name)[start:], mode, size, int(status.st_mtime)))
    return unsent


def _leads_down(entry: os.DirEntry[str]) -> bool:
    """Whether it is a folder, and no link back to one that it is in."""
    if not entry.is_symlink():
        return entry.is_dir()
    target = os.path.realpath(entry)
    above = (each.resolve() for each in Path(entry).parents)
    return os.path.isdir(target) and not any(each.is_relative_to(target) for each in above)


def _too_many(largest: Path) -> TidepoolError:
    return TidepoolError(
        Code.TOO_LARGE,
        "A job gets the name of each file in the project, so that it fails if it uses one that was not "
        f"sent. There are over {MOST_OTHER_NAMES:,}, and the most are in {largest}. If the rules declare "
        f"all that they use there, add --tidepool-hide {shlex.quote(os.path.relpath(largest))}",
    )
