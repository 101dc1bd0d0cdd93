"""`host leave`: removes all that a host keeps on its machine."""

from contextlib import suppress
from pathlib import Path

from tidepool.checkpoint.tree import remove_tree
from tidepool.host.lending import wish
from tidepool.host.lending.status import STATUS_FILE
from tidepool.node.folder import Folder, Layout
from tidepool.node.running import locked


def leave(folder: Folder) -> list[Path]:
    """Returns what is still in the folder because someone else put it there. No link is followed."""
    path = folder.path.resolve()
    layout = Layout(path)
    with locked(path, "The host's agent"):
        for tree in (layout.data, layout.keys):  # the large one first, so that a broken leave can be repeated
            if not tree.is_symlink():
                remove_tree(tree)
        own_files = (path / name for name in (wish.RECLAIMED, wish.DOORBELL, STATUS_FILE))
        for file in (*own_files, layout.settings, layout.lock):
            file.unlink(missing_ok=True)
    left = sorted(path.iterdir())
    with suppress(OSError):  # it is not empty, is a mount point, or is in a folder that only root may change
        path.rmdir()
    return left
