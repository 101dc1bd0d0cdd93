"""Whether files were read before they were changed, which their times cannot tell."""

from tidepool.host.runtime.init.inotify import ACCESS, MODIFY, ONE_SHOT, Inotify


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
