"""Which names a Snakemake job sees of the files that it is not sent."""

import os
import stat
from contextlib import suppress
from itertools import islice
from pathlib import Path

from snakemake_executor_plugin_tidepool.paths import is_in
from tidepool.model.unsent import Unsent

MOST_OTHER_NAMES = 5_000  # in folders that nothing was seen to use
_NEVER_LISTED = (".snakemake", "__pycache__", ".git")


def placeholders(
    root: Path, used: set[Path], tops: set[Path], own: set[Path], more: set[Path]
) -> list[Unsent]:
    """All in the `used` folders, some of what lies below `tops`, and `more`, but nothing of the job's `own`.

    Each comes after its folder. A folder whose names are left out cannot be listed.
    """
    used = {
        each for each in used if not is_in(each, own) and ".snakemake" not in each.relative_to(root).parts
    }
    owned, names = (
        set(map(str, own)),
        {str(each) for each in used | more if (each in used or each.parent in used) and not is_in(each, own)},
    )
    listed, waiting, hidden, room = set[Path](), sorted(used), list[Path](), MOST_OTHER_NAMES
    for queue in (waiting, hidden):  # hidden folders are mostly caches, so they come last
        for folder in (each for each in queue if each not in listed):
            with suppress(OSError), os.scandir(folder) as found:
                entries = list(islice(found, None if folder in used else room + 1))
                if folder not in used:
                    if len(entries) > room:
                        continue
                    room -= len(entries)
                entries = [
                    each for each in entries if each.name not in _NEVER_LISTED and each.path not in owned
                ]
                listed.add(folder)
                names.update(each.path for each in entries)
                below = filter(os.DirEntry.is_dir, entries) if is_in(folder, tops) else ()
                for path in sorted(map(Path, below)):
                    (hidden if path.name[0] == "." else queue).append(path)
    unsent, start = [], len(os.fsencode(root)) + 1
    for name in sorted(names - {str(root)}):
        with suppress(OSError):  # a temporary output has gone since
            mode = (status := os.stat(name)).st_mode
            if stat.S_ISDIR(mode):
                mode = stat.S_IFDIR | (mode & 0o777 | 0o700 if Path(name) in listed else 0o300)
            size = status.st_size if stat.S_ISREG(mode) else 1  # so that a FIFO or a device is watched too
            unsent.append(Unsent(os.fsencode(name)[start:], mode, size, int(status.st_mtime)))
    return unsent
