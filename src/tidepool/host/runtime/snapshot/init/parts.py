"""All that process 1 guards, saves and puts back. Each step goes through them in this order."""

from tidepool.host.runtime.snapshot.init.client_names import ClientNames
from tidepool.host.runtime.snapshot.init.confinement import Confinement
from tidepool.host.runtime.snapshot.init.description import Description
from tidepool.host.runtime.snapshot.init.extended_attributes import ExtendedAttributes
from tidepool.host.runtime.snapshot.init.holdings import ClosedNumbers, Holdings
from tidepool.host.runtime.snapshot.init.ipc import Ipc
from tidepool.host.runtime.snapshot.init.locks import MappedLocks
from tidepool.host.runtime.snapshot.init.nameless import Nameless
from tidepool.host.runtime.snapshot.init.network import Network
from tidepool.host.runtime.snapshot.init.next_ids import NextIds
from tidepool.host.runtime.snapshot.init.part import Part
from tidepool.host.runtime.snapshot.init.tails import Tails
from tidepool.host.runtime.snapshot.init.tasks import CoreFilters, Forkers, Parents, Tasks, TimerSlack
from tidepool.host.runtime.snapshot.init.terminals import Terminals
from tidepool.host.runtime.snapshot.init.watches import Watches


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
