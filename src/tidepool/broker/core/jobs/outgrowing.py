"""What becomes of a job whose instance ended because it passed its memory or its disk."""

from collections.abc import Iterable

from msgspec.structs import replace

from tidepool.broker.core.placement.directory import Demand
from tidepool.model.fleet import Offer
from tidepool.model.growth import ceiling, next_size, size_passed, sized
from tidepool.model.job import Outcome
from tidepool.model.spec import JobSpec, Resources
from tidepool.model.units import format_size


def within_offers(spec: JobSpec, demand: Demand, offers: Iterable[Offer]) -> JobSpec:
    """A job sizes itself by its `max_memory`, so that must be no more than some host could give it."""
    if not spec.max_memory:
        return spec
    offered = max((offer.total.memory for offer in offers if demand.met_by(offer)), default=spec.max_memory)
    return replace(spec, max_memory=min(spec.max_memory, offered))


def room_to_go_on(
    outcome: Outcome, spec: JobSpec, demand: Demand, offers: Iterable[Offer]
) -> Resources | str:
    """What it is to be restored with. Otherwise it is held, and this is any more that there is to say.

    `offers` are those of the hosts that could resume it.
    """
    if not (size := size_passed(outcome)):
        return ""
    needs = demand.needs
    limit, most = getattr(needs, size), getattr(ceiling(needs, spec), size)
    if getattr(spec, f"max_{size}") is None:
        return ""
    used = max(outcome.used, limit + 1)
    totals = (offer.total for offer in offers if demand.met_by(offer))
    rooms = (total.memory if size == "memory" else total.disk - demand.data_disk for total in totals)
    if used > (offered := max(rooms, default=0)):
        return "No host that could resume it offers that much, so it must wait for one that does."
    if used > most:
        return f"That is past its max_{size} of {format_size(getattr(spec, f'max_{size}'))}."
    return sized(needs, size, next_size(used, min(most, offered)))
