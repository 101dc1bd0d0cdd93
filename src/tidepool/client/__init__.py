"""The typed, synchronous Python client. docs/api.md has examples."""

from tidepool.client.client import Client
from tidepool.client.config import ClientConfig
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job import JobState, Stream
from tidepool.model.spec import JobSpec
from tidepool.model.views import CheckpointView, JobView

__all__ = [
    "CheckpointView",
    "Client",
    "ClientConfig",
    "Code",
    "JobSpec",
    "JobState",
    "JobView",
    "Stream",
    "TidepoolError",
]
