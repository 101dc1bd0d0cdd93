"""How the drivers differ, as far as a host must plan for it. A host reads these, and never a job's kind.

This module does no I/O, so that the host's core can import it.
"""

from msgspec import Struct

from tidepool.model.spec import VM, JobSpec


class Traits(Struct, frozen=True):
    # The host can stop the job for a capture at any moment. Otherwise it asks, and the job chooses when.
    stops_on_demand: bool
    # A capture holds the job's processes as well as its directory, and only a like host can restore it.
    captures_processes: bool
    # The job's memory and its whole file system are files in its directory, sized when it starts.
    has_guest: bool


_SNAPSHOT = Traits(stops_on_demand=True, captures_processes=True, has_guest=False)
_EXIT = Traits(stops_on_demand=False, captures_processes=False, has_guest=False)
_VM = Traits(stops_on_demand=False, captures_processes=False, has_guest=True)


def traits_of(spec: JobSpec) -> Traits:
    if spec.runtime == VM:
        return _VM
    return _SNAPSHOT if spec.snapshots else _EXIT
