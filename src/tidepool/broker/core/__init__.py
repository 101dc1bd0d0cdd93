"""The broker's decisions, with no I/O. `BrokerCore` says how a shell drives them."""

from tidepool.broker.core.core import BrokerCore
from tidepool.broker.core.outbox import Batch, LinkId
from tidepool.broker.core.recovery.acceptance import recover
from tidepool.broker.core.settings import Settings

__all__ = ["Batch", "BrokerCore", "LinkId", "Settings", "recover"]
