"""Whether files were read before they were changed, which their times cannot tell."""

from tidepool.host.runtime.init.inotify import ACCESS, ATTRIBUTES, MODIFY, ONE_SHOT, OVERFLOW, Inotify


class FirstUses:
    """A file that the kernel refuses to watch counts as not read."""

    def __init__(self) -> None:
        self._inotify = Inotify()
        self._names: dict[int, str] = {}
        self._read: set[int] = set()
        self._changed: set[int] = set()

    def watch(self, name: str, path: str, with_changes: bool = True) -> None:
        """Without changes, any read counts as the first use."""
        self._names[self._inotify.watch(path, ACCESS | MODIFY * with_changes | ONE_SHOT)] = name

    def read_first(self) -> set[str]:
        """Stops watching."""
        names, self._names = self._names, {}
        return {names[watch] for watch, kind, _ in self._inotify.finish() if kind & ACCESS}

    def follow(self, name: str, path: str) -> None:
        self._names[self._inotify.watch(path, ACCESS | MODIFY | ATTRIBUTES)] = name

    def unread(self) -> set[str]:
        """Of those that are followed, so far."""
        for watch, kind, _ in self._inotify.events():
            if kind & OVERFLOW:
                self._read.update(self._names)
                self._changed.update(self._names)
            elif kind & ACCESS:
                self._read.add(watch)
            elif watch in self._read:
                self._changed.add(watch)
        return {name for watch, name in self._names.items() if watch not in self._read}

    def changed_after_a_read(self) -> set[str]:
        """Of those that are followed, and stops that. A removal is a change."""
        self.unread()
        self._inotify.finish()
        changed = {self._names[watch] for watch in self._changed}
        self._names, self._read, self._changed = {}, set(), set()
        return changed
