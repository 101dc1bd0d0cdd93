"""How much each namespace has been known to hold, since a file that is emptied or gone fails no checksum."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

from tidepool.broker.vault.namespace import Namespace


class Holding(NamedTuple):
    pack_bytes: int = 0
    files: int = 0


class Census:
    """Threads may share it. Being wrong costs only a comparison with the other brokers."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._least: dict[Namespace, Holding] = {}
        self._collecting: set[Namespace] = set()

    def namespaces(self) -> list[Namespace]:
        with self._lock:
            return list(self._least)

    def least(self, namespace: Namespace) -> Holding:
        return self._least.get(namespace, Holding())

    def note_write(self, namespace: Namespace, pack_bytes: int = 0, new_files: int = 0) -> None:
        with self._lock:
            old = self.least(namespace)
            self._least[namespace] = Holding(max(old.pack_bytes, pack_bytes), old.files + new_files)

    def has_shrunk(self, namespace: Namespace, before: Holding, found: Holding) -> bool:
        """`before` is what `least` gave just before the folder was looked at."""
        with self._lock:
            if namespace in self._collecting:
                return False
            if (least := self.least(namespace)) != before:  # it was written to, or collected
                return _is_less(found, before) and not _is_less(least, before)
            if found == Holding():
                self._least.pop(namespace, None)
            else:
                self._least[namespace] = found
            return _is_less(found, before)

    @contextmanager
    def collecting(self, namespace: Namespace) -> Iterator[None]:
        with self._lock:
            self._collecting.add(namespace)
        try:
            yield
        finally:
            with self._lock:
                self._collecting.discard(namespace)
                self._least.pop(namespace, None)


def _is_less(found: Holding, least: Holding) -> bool:
    return found.pack_bytes < least.pack_bytes or found.files < least.files
