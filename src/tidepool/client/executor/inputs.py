"""Gives each call the `inputs` as they are when it is made."""

import os
from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Any

from tidepool.client.inputs import Inputs, listed, results_named
from tidepool.client.session import Session
from tidepool.files.stillness import own_output


def from_here(inputs: Inputs) -> Inputs:
    """They stay the same files after a `chdir`."""

    def fixed(source: Any) -> Any:
        is_a_path = not (isinstance(source, bytes) or results_named(source))
        return os.path.join(os.getcwd(), source) if is_a_path else source

    if isinstance(inputs, Mapping):
        return {name: fixed(source) for name, source in inputs.items()}
    return list(map(fixed, listed(inputs)))


class CurrentInputs:
    def __init__(self, inputs: Inputs) -> None:
        self._inputs = inputs
        self._sent = list(self._look())
        self.latest: Session | None = None  # once they have changed

    def send_if_changed(self, first: Session) -> None:
        if (now := list(self._look())) != self._sent:
            self.latest, self._sent = first.with_inputs(self._inputs), now

    def _look(self) -> Iterator[tuple[object, ...]]:
        logs = set(own_output())  # which would change between any two calls
        given = self._inputs.values() if isinstance(self._inputs, Mapping) else self._inputs
        for top in (os.fspath(each) for each in given if isinstance(each, str | os.PathLike)):
            below = (os.path.join(folder, name) for folder, _, names in os.walk(top) for name in names)
            for path in (top, *below):
                with suppress(OSError):  # such as another job's results
                    status = os.stat(path)
                    if (status.st_dev, status.st_ino) not in logs:
                        yield path, status.st_size, status.st_ctime_ns, status.st_ino
