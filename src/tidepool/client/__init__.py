"""The typed, synchronous Python client. docs/api.md has examples."""

from typing import TYPE_CHECKING

from tidepool.client.client import Client
from tidepool.client.config import ClientConfig
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job import JobState, Stream
from tidepool.model.spec import JobSpec
from tidepool.model.views import CheckpointView, JobView

if TYPE_CHECKING:
    from tidepool.client.executor.executor import Executor

__all__ = [
    "CheckpointView",
    "Client",
    "ClientConfig",
    "Code",
    "Executor",
    "JobSpec",
    "JobState",
    "JobView",
    "Stream",
    "TidepoolError",
]


def __getattr__(name: str) -> "type[Executor]":
    """Loaded on demand, so that commands start quickly."""
    if name != "Executor":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from tidepool.client.executor.executor import Executor

    return Executor
