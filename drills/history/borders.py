"""Nothing of a job that is bound to campuses, or of its child, is on any other campus's hosts or relays."""

from collections.abc import Iterator

from drills.history.evidence import Evidence
from drills.history.testimony import Marked, Sighting


def restricted_bytes_stay_on_their_campuses(run: Evidence) -> Iterator[str]:
    for marked, sighting, campus in sightings(run):
        if marked.campuses and campus not in marked.campuses:
            yield (
                f"job {marked.jobs[0]} is bound to {marked.campuses}, and at {run.when(sighting.at)} "
                f"{sighting.host} showed {sighting.what} on {campus} ({sighting.where})"
            )


def marked_jobs_get_the_right_answer(run: Evidence) -> Iterator[str]:
    yield from (each.problem for each in run.every(Marked) if each.problem)


def sightings(run: Evidence) -> Iterator[tuple[Marked, Sighting, str]]:
    """Each with the campus of the host, or of the relay that it names."""
    owners = {what: each for each in run.every(Marked) for what in (*each.jobs, *each.marks)}
    relays = {f"relay {node.address}": node.campus for node in run.nodes.values()}
    for each in run.every(Sighting):
        if each.what in owners:
            is_relay = each.where.startswith("relay")
            yield owners[each.what], each, relays[each.where] if is_relay else run.nodes[each.host].campus


def met(run: Evidence) -> dict[str, int]:
    """A search that can find nothing would pass too."""
    found = [(bool(marked.campuses), each.where, campus) for marked, each, campus in sightings(run)]
    return {
        "restores of restricted jobs": sum(each.restores for each in run.every(Marked) if each.campuses),
        "restricted jobs relayed": sum(
            is_bound and where.startswith("relay") for is_bound, where, _ in found
        ),
        **{
            f"unbound jobs in a southern host's {where}": found.count((False, where, "south"))
            for where in ("disk", "memory", "log")
        },
    }
