"""What a controller has learnt of its campus's network from real transfers."""

from msgspec import Struct

from tidepool.model.ids import CampusName, HostName, LabName


class NetworkReport(Struct, frozen=True):
    relayed: dict[LabName, tuple[CampusName, ...]] = {}  # the campuses that a lab lately reached by relay
    slow: dict[HostName, int] = {}  # with the bytes a second that each achieved
    flapping: tuple[HostName, ...] = ()
