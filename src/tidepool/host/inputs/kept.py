"""Keeps a parked job's software and data beside its note, so that it can resume with no vault in reach.

They are hard links to the cache's blobs, which are verified whenever they are read. All of it blocks.
"""

import logging
import os
from contextlib import suppress
from pathlib import Path

from tidepool.files.blobs import is_digest
from tidepool.model.ids import Digest, JobId

log = logging.getLogger(__name__)


class KeptBundles:
    def __init__(self, parked: Path) -> None:
        self._parked = parked

    def keep(self, job: JobId, bundle: Digest, blobs: Path) -> None:
        """If the job is parked. They go when its note does."""
        if (self._parked / job).is_dir():
            _link_blobs(blobs, self._parked / job / bundle)

    def bring_back(self, job: JobId, bundle: Digest, blobs: Path) -> None:
        if (kept := self._parked / job / bundle).is_dir():
            _link_blobs(kept, blobs)


def _link_blobs(source: Path, target: Path) -> None:
    try:
        target.mkdir(parents=True, exist_ok=True)
        for name in filter(is_digest, os.listdir(source)):
            with suppress(FileExistsError):
                os.link(source / name, target / name)
    except OSError as error:  # what is missing is fetched
        log.warning("Cannot link %s to %s: %s", source, target, error)
