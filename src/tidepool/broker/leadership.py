"""The one way from a request handler to the core."""

from collections.abc import Callable
from typing import Any, TypeAlias, TypeVar

from tidepool.model.ids import JobId

T = TypeVar("T")
BrokerCore: TypeAlias = Any


class Leadership:
    async def call(self, use: Callable[[BrokerCore], T]) -> T:
        """Run `use` on the core, and return once all that it wrote or read is durable and confirmed.

        A `TidepoolError` that it raises is held back in the same way. On a broker that does not lead, or
        that stops leading meanwhile, this raises UNAVAILABLE. `use` must not return live parts of the core.
        """
        raise NotImplementedError

    async def watch(
        self, job: JobId, read: Callable[[BrokerCore], T], done: Callable[[T], bool], seconds: float
    ) -> T:
        """As `call`, again whenever the job or its array changes, until `done` or for `seconds` at most."""
        raise NotImplementedError
