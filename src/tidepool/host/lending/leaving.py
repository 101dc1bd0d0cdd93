"""`host leave`: removes all that a host keeps on its machine."""

import errno
import os
from contextlib import suppress
from pathlib import Path

from tidepool.checkpoint.tree import remove_tree
from tidepool.drivers.sandbox import memory_folders
from tidepool.durable import make_directory
from tidepool.host.lending import wish
from tidepool.host.lending.status import STATUS_FILE
from tidepool.node.folder import Layout
from tidepool.node.running import locked


def leave(directory: Path, *, to_join_again: bool = False) -> list[Path]:
    """Returns what is still in the folder because someone else put it there. No link is followed."""
    path = directory.resolve()
    layout = Layout(path)
    with locked(path, "The host's agent"):
        for user in {os.geteuid(), path.stat().st_uid}:
            memory_folders.sweep(user)
        for tree in (layout.data, layout.keys):  # the large one first, so that a broken leave can be repeated
            if not tree.is_symlink():
                _remove_all_but_mounts(tree)
        own_files = (path / name for name in (wish.RECLAIMED, wish.DOORBELL, STATUS_FILE))
        for file in (*own_files, layout.settings, layout.lock):
            file.unlink(missing_ok=True)
    left = sorted(path.iterdir())
    if to_join_again:  # by this, a join knows the folder for a node's, whatever else is in it
        make_directory(layout.keys)
    with suppress(OSError):  # it is not empty, is a mount point, or is in a folder that only root may change
        path.rmdir()
    return left


def _remove_all_but_mounts(tree: Path) -> None:
    try:
        remove_tree(tree)
    except OSError as error:
        if error.errno != errno.EBUSY:
            raise
        for path in tree.iterdir():
            if path.is_symlink() or not path.is_dir():
                path.unlink()
            else:
                _remove_all_but_mounts(path)
