"""All that process 1 guards, saves and puts back. Each step goes through them in this order."""

from tidepool.drivers.snapshot.init.client_names import ClientNames
from tidepool.drivers.snapshot.init.confinement import Confinement
from tidepool.drivers.snapshot.init.description import Description
from tidepool.drivers.snapshot.init.extended_attributes import ExtendedAttributes
from tidepool.drivers.snapshot.init.holdings import ClosedNumbers, Holdings
from tidepool.drivers.snapshot.init.ipc import Ipc
from tidepool.drivers.snapshot.init.locks import MappedLocks
from tidepool.drivers.snapshot.init.nameless import Nameless
from tidepool.drivers.snapshot.init.network import Network
from tidepool.drivers.snapshot.init.next_ids import NextIds
from tidepool.drivers.snapshot.init.part import Part
from tidepool.drivers.snapshot.init.tails import Tails
from tidepool.drivers.snapshot.init.tasks import CoreFilters, Forkers, Parents, Tasks, TimerSlack
from tidepool.drivers.snapshot.init.terminals import Terminals
from tidepool.drivers.snapshot.init.watches import Watches


def all_parts(oom_score: int, nice: int, output: "list[int]") -> "list[Part]":
    return [
        Tasks(),
        Parents(),
        Forkers(),
        TimerSlack(),
        CoreFilters(),
        Confinement(oom_score, nice),
        Holdings(),
        ClosedNumbers(),
        Terminals(),
        NextIds(),
        Ipc(),
        ClientNames(),
        Network(),
        Nameless(),
        ExtendedAttributes(),
        Watches(),
        MappedLocks(),
        Tails(),
        Description(output),
    ]
