"""Whether files were read before they were changed, which their times cannot tell."""

from tidepool.host.runtime.init.inotify import ACCESS, ATTRIBUTES, MODIFY, ONE_SHOT, OVERFLOW, Inotify


class FirstUses:
    """A file that the kernel refuses to watch counts as not read."""

    def __init__(self) -> None:
        self._inotify = Inotify()
        self._names: dict[int, str] = {}

    def watch(self, name: str, path: str, with_changes: bool = True) -> None:
        """Without changes, any read counts as the first use."""
        self._names[self._inotify.watch(path, ACCESS | MODIFY * with_changes | ONE_SHOT)] = name

    def read_first(self) -> set[str]:
        """Stops watching."""
        names, self._names = self._names, {}
        return {names[watch] for watch, kind, _ in self._inotify.finish() if kind & ACCESS}

    def follow(self, name: str, path: str) -> None:
        self._names[self._inotify.watch(path, ACCESS | MODIFY | ATTRIBUTES)] = name

    def changed_after_a_read(self) -> set[str]:
        """Of those that are followed, and stops that. A removal is a change."""
        names, self._names, read, changed = self._names, {}, set(), set()
        for watch, kind, _ in self._inotify.finish():
            if kind & OVERFLOW:
                return set(names.values())
            if kind & ACCESS:
                read.add(watch)
            elif watch in read:
                changed.add(names[watch])
        return changed
