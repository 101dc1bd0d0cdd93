"""A host's decisions, with no I/O, clock or randomness. The agent and the simulators drive the same core."""

from tidepool.host.core.host import HostCore

__all__ = ["HostCore"]
