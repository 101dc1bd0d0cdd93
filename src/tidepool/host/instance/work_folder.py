"""The folder for instances and cached inputs, in which nothing of an earlier run may be used (rule 7)."""

from pathlib import Path

from tidepool.checkpoint.tree import throw_away, trash_of


class WorkFolder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._is_ready = False

    def make_ready(self) -> None:
        """Empties it, once. The folder itself stays, since a full disk might not give it back. Blocks."""
        if not self._is_ready:
            self.path.mkdir(0o700, exist_ok=True)
            for left in self.path.iterdir():
                if left.is_dir() and not left.is_symlink():
                    throw_away(left, trash_of(self.path.parent))
                else:
                    left.unlink()
            self._is_ready = True
