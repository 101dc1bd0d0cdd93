"""Keeps an error that nobody foresaw to the job whose work raised it."""

import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from tidepool.model.errors import UNEXPECTED
from tidepool.model.ids import JobId

log = logging.getLogger(__name__)


class CoreFailed(Exception):
    """The core, which all jobs share, failed halfway through an event. The agent must stop."""


class Mishaps:
    def __init__(self) -> None:
        self.count = 0
        self.on_count: Callable[[int], None] = lambda _: None

    @contextmanager
    def containing(
        self, job: JobId, doing: str, then: Callable[[str], object] = lambda _: None
    ) -> Iterator[None]:
        """`then` is told why the work stopped. Anyone may read that, so it has none of the job's words."""
        try:
            yield
        except CoreFailed:
            raise
        except Exception as error:
            if isinstance(error, ExceptionGroup) and error.subgroup(CoreFailed):
                raise
            log.exception("Job %s: %s while %s", job, UNEXPECTED, doing)
            self.count += 1
            self.on_count(self.count)
            then(f"the host's agent met an unexpected {type(error).__name__} while {doing}")
