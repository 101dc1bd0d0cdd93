"""`tidepool hosts` and `pool`."""

from collections import Counter
from collections.abc import Iterator, Sequence

import click
import msgspec
from msgspec import structs

from tidepool.cli.describe import tally
from tidepool.cli.options import connect, json_option
from tidepool.cli.text import fields, print_json, printable, table, utc
from tidepool.model.fleet import HostInfo, HostState
from tidepool.model.units import counted, format_rate, format_size
from tidepool.model.views import CampusView

UNDIALLABLE = "it only dials out"


@click.command()
@click.option("--campus", metavar="NAME", help="Only that campus's.")
@click.option("--lab", metavar="NAME", help="Only that lab's.")
@click.option("--outdated", is_flag=True, help="Only those that run another version than the leader.")
@json_option
def hosts(campus: str | None, lab: str | None, outdated: bool, as_json: bool) -> None:
    """List the pool's hosts."""
    client = connect()
    found = [host for host in client.hosts(campus=campus) if lab in (None, host.lab)]
    if outdated:
        leader = client.pool().version
        found = [each for each in found if _is_outdated(each, leader)]
    if as_json:
        print_json([structs.asdict(host) | _software_of(host) for host in found])
        return
    headings = (
        "HOST",
        "CAMPUS",
        "LAB",
        "STATE",
        "BUSY",
        "CORES",
        "MEMORY",
        "DISK",
        "KIND",
        "VERSION",
        "NOTE",
    )
    view = client.pool()
    click.echo(table(headings, (_host_row(host, view.campuses) for host in found)))
    states = tally(Counter(host.state for host in found))
    click.echo(counted(len(found), "host") + (f": {states}" if states else ""))
    if outdated:
        click.echo(printable(f"The leader runs {view.version or 'an older version, which does not say'}."))


@click.command()
@json_option
def pool(as_json: bool) -> None:
    """Show the campuses, their links, the queue and your quota."""
    client = connect()
    view, me = client.pool(), client.me()
    if as_json:
        print_json({**msgspec.structs.asdict(view), "you": me})
        return
    headings = ("CAMPUS", "LABS", "HOSTS", "BUSY", "RESTORES", "UPLINK", "BUSIEST LINK", "CONTROLLER")
    click.echo(table(headings, map(_campus_row, view.campuses)) + "\n")
    group = f" in {me.group}" if me.group else ""
    summary = [
        ("Jobs", tally(view.jobs) or "none"),
        ("Queue", f"{counted(view.users_waiting, 'user')} waiting; the limit is {view.max_queued:,} jobs"),
        ("Brokers", ", ".join(view.brokers)),
        ("You", f"{me.name}{group}, using {format_size(me.used)} of {format_size(me.quota)} of storage"),
        ("Token", me.token and f"{me.token.id}, expires {utc(me.token.expires_at) or 'never'}"),
    ]
    networks = {campus.name: campus.network for campus in view.campuses}
    relayed = (
        f"{counted(len(its.relayed), 'lab')} of {name}" for name, its in networks.items() if its.relayed
    )
    slow = sorted({host for each in networks.values() for host in (*each.slow, *each.flapping)})
    notes = [("Relayed", ", ".join(relayed)), ("Slow hosts", ", ".join(slow)), ("Warning", view.warning)]
    click.echo(fields(summary + [(label, text) for label, text in notes if text]))


def _is_outdated(host: HostInfo, leader: str) -> bool:
    """One that is off counts by the version that it last ran."""
    return host.state is not HostState.REVOKED and host.offer is not None and host.offer.version != leader


def _software_of(host: HostInfo) -> dict[str, str | None]:
    platform, version = (host.offer.platform, host.offer.version) if host.offer else (None, "")
    return {
        "version": version or None,
        "os": platform.os if platform else None,
        "cpu_class": platform.cpu.name if platform else None,
    }


def _host_row(host: HostInfo, campuses: Sequence[CampusView]) -> tuple[object, ...]:
    place, offer = (host.name, host.campus, host.lab, host.state), host.offer
    remark = host.reason or "; ".join(_network_notes(host, campuses)) or None
    if any(campus.plan.drains(host) for campus in campuses):
        remark = f"drained; {remark}" if remark else "drained"
    if host.damaged:
        damage = f"its disk has damaged {host.damage}" + (
            f", and {host.damaged - 1} more" * (host.damaged > 1)
        )
        remark = f"{remark}; {damage}" if remark else damage
    if host.errors:
        errors = f"its log has {counted(host.errors, 'unexpected error')}"
        remark = f"{remark}; {errors}" if remark else errors
    if offer is None:
        return *place, None, None, None, None, None, None, remark
    vms = {"vm:kvm" if flavour.uses_kvm else "vm:emulated" for flavour in offer.flavours}
    busy = f"{offer.slots - host.room.slots}/{offer.slots}" if host.room and host.state.in_touch else None
    sizes = offer.total.cores, format_size(offer.total.memory), format_size(offer.total.disk)
    snapshots = [f"{own.os}/{own.cpu.name}"] if (own := offer.snapshot_platform) else []
    return (
        *place,
        busy,
        *sizes,
        ",".join((offer.architecture, *offer.labels, *sorted(vms), *snapshots)),
        offer.version or "unknown",
        remark,
    )


def _network_notes(host: HostInfo, campuses: Sequence[CampusView]) -> Iterator[str]:
    if host.state.in_touch and host.address is None:
        yield UNDIALLABLE
    for network in (campus.network for campus in campuses):
        if host.lab in network.relayed:
            yield f"its lab is relayed to {', '.join(network.relayed[host.lab])}"
        if host.name in network.slow:
            yield f"slow, at {format_rate(network.slow[host.name])}"
        if host.name in network.flapping:
            yield "it keeps falling silent"


def _campus_row(campus: CampusView) -> tuple[object, ...]:
    link = max(campus.link_use, key=campus.link_use.__getitem__, default=None)
    return (
        campus.name,
        len(campus.labs),
        tally(campus.hosts),
        f"{campus.busy_slots}/{campus.slots}",
        campus.waiting_restores,
        format_rate(campus.plan.uplink),
        f"{link}, {campus.link_use[link]:.0%} of budget" if link and campus.link_use[link] else None,
        campus.controller or "none in touch",
    )
