"""Turns whatever `software` names into a bundle."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING

from tidepool.client.progress import Progress, ignore
from tidepool.files.environments import packed_software
from tidepool.files.pack import Packed
from tidepool.model.errors import Code, TidepoolError

if TYPE_CHECKING:
    from tidepool.client.environments.layers import Environment


@contextmanager
def software_at(path: Path, progress: Progress = ignore) -> "Iterator[Packed | Environment]":
    if path.is_dir():
        with packed_software(path) as packed:
            yield packed
    elif path.is_file() and path.suffix.lower() in (".yml", ".yaml", ".txt", ".in"):
        from tidepool.client.environments import environment_of

        yield environment_of(path, progress)
    else:
        raise TidepoolError(
            Code.INVALID,
            f"Software comes as a folder, an environment.yml or a requirements.txt, and {path} is not one.",
        )
