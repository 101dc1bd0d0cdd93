"""Gives each call the `inputs` as they are when it is made."""

import os
from collections.abc import Iterator, Mapping
from contextlib import suppress

from tidepool.client.inputs import Inputs
from tidepool.client.session import Session


class CurrentInputs:
    def __init__(self, inputs: Inputs) -> None:
        self._inputs = inputs
        self._sent = list(self._look())
        self.latest: Session | None = None  # once they have changed

    def send_if_changed(self, first: Session) -> None:
        if (now := list(self._look())) != self._sent:
            self.latest, self._sent = first.with_inputs(self._inputs), now

    def _look(self) -> Iterator[tuple[object, ...]]:
        given = self._inputs.values() if isinstance(self._inputs, Mapping) else self._inputs
        for top in (os.fspath(each) for each in given if isinstance(each, str | os.PathLike)):
            below = (os.path.join(folder, name) for folder, _, names in os.walk(top) for name in names)
            for path in (top, *below):
                with suppress(OSError):  # such as another job's results
                    status = os.stat(path)
                    yield path, status.st_size, status.st_ctime_ns, status.st_ino
