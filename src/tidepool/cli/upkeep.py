"""The commands that look after a running pool. docs/administering.md says when to use each."""

import math
import re
import time
from collections.abc import Callable, Iterable
from functools import partial
from itertools import product
from pathlib import Path

import click

from tidepool.cli.options import DURATION, connect, json_option
from tidepool.cli.text import note, print_json, table
from tidepool.client import Client
from tidepool.config.fleet_file import read_fleet
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.model.units import counted
from tidepool.model.upkeep import BrokerHealth, DrainView, no_such_place

POLL_SECONDS = 0.5
LEADER_SECONDS = 10.0  # for a broker that has just been started to lead

_timeout = click.option("--timeout", type=DURATION, help="Give up waiting after this long, and exit 1.")


@click.group()
def fleet() -> None:
    """Describe the campuses, labs and links. For administrators."""


@fleet.command("apply")
@click.argument("file", type=click.Path(path_type=Path))
def fleet_apply(file: Path) -> None:
    """Give the pool the links and closing times in FILE."""
    plans = read_fleet(file).plans
    admin = connect().admin
    known = {name for each in admin.members() if not each.revoked for name in (each.campus, each.lab) if name}
    listed = [name for plan in plans for name in (plan.name, *(lab.name for lab in plan.labs))]
    unknown, unlisted = [name for name in listed if name not in known], known.difference(listed)
    for name, other in product(unknown, sorted(unlisted)):
        if _letters(name) == _letters(other):
            raise TidepoolError(Code.INVALID, f"{file} has {name}, but the pool's machines call it {other}.")
    admin.apply_fleet(plans)
    click.echo(f"Applied the plans of {', '.join(plan.name for plan in plans)}.")
    if unknown:
        note(f"No machine has joined these yet, so check their spelling: {', '.join(unknown)}.")


def _letters(name: str) -> str:
    return re.sub("[-_.]", "", name).lower()


@click.command()
@click.argument("names", metavar="[NAME]...", nargs=-1)
@click.option("--wait", is_flag=True, help="Return only once they are empty.")
@_timeout
@json_option
def drain(names: tuple[str, ...], wait: bool, timeout: float | None, as_json: bool) -> None:
    """Move jobs and copies off labs or hosts, and give them no more.

    With no NAME it shows what is left on those that are drained.
    """
    client = connect()
    _require_places(client, names)
    for name in names:
        client.admin.drain(name)
    views = partial(_drains, client, names)
    if wait or timeout is not None:
        _wait_for(lambda: (_left_on(view) for view in views() if not view.is_empty), timeout)
    if as_json:
        print_json(views())
        return
    found = views()
    rows = [(v.name, v.campus, "empty" if v.is_empty else "draining", v.jobs, v.copies) for v in found]
    click.echo(table(("NAME", "CAMPUS", "STATE", "JOBS", "COPIES"), rows) if rows else "Nothing is drained.")
    for stranded in dict.fromkeys(each for view in found for each in view.stranded):
        click.echo(f"Only drained hosts can resume {stranded}. Keep some of those as they are for now.")


@click.command()
@click.argument("names", metavar="NAME...", nargs=-1, required=True)
def undrain(names: tuple[str, ...]) -> None:
    """Let drained labs or hosts take jobs and copies again."""
    client = connect()
    _require_places(client, names)
    for name in names:
        client.admin.undrain(name)
        click.echo(f"{name} is not drained.")


@click.command()
@click.option("--wait", is_flag=True, help="Return only once all are ready and no vault lags.")
@_timeout
@json_option
def brokers(wait: bool, timeout: float | None, as_json: bool) -> None:
    """Show how each broker is, and whether one may be stopped."""
    admin = connect().admin
    found: dict[Address, BrokerHealth | None] = {}
    since, waits = time.monotonic(), wait or timeout is not None

    def look() -> list[str]:
        nonlocal found, since
        before, found = found, admin.broker_health(time.monotonic() - since, verify=waits)
        have_changed = bool(before) and before.keys() != found.keys()
        if have_changed or not all(each and each.ready for each in found.values()):
            since = time.monotonic()  # one of a newer file's two disks may have gone
            return _unsettled(found) or ["the brokers have just changed"]
        return _unsettled(found)

    def is_led() -> bool:
        return any(each and each.leader for each in found.values())

    if waits:
        _wait_for(look, timeout)
    elif look():
        # Only a leader hears the client file's stamp, which may be all that knows of a lost revocation.
        deadline = time.monotonic() + LEADER_SECONDS
        while not is_led() and time.monotonic() < deadline:
            time.sleep(POLL_SECONDS)
            look()
        if is_led():
            look()  # the last may have sent the stamp just before that broker led
        if not is_led():
            note("No broker leads. After a restore, run this again once one does, with the same client file.")
    if as_json:
        print_json(found)
        return
    lagging = _lagging(found.values())
    rows = (
        (each.name, address, "lagging" if each.name in lagging else None, each.state)
        if each
        else (None, address, None, "does not answer")
        for address, each in found.items()
    )
    click.echo(table(("BROKER", "ADDRESS", "VAULT", "STATE"), rows))
    warnings = (text for each in found.values() if each for text in (*each.warnings, *each.risks))
    for warning in dict.fromkeys(warnings):
        click.echo(f"Warning: {warning}")
    troubles = _unsettled(found)
    click.echo(
        f"Stop no broker yet: {'; '.join(troubles)}." if troubles else "All are ready, and no vault lags."
    )


def _require_places(client: Client, names: tuple[str, ...]) -> None:
    """The broker takes names one at a time, and a slip in the last must not leave the others changed."""
    if len(names) > 1:
        known = {name for host in client.hosts() for name in (host.name, host.lab)}
        if unknown := set(names) - known:
            raise no_such_place(min(unknown))


def _drains(client: Client, names: tuple[str, ...]) -> list[DrainView]:
    found = [view for view in client.admin.drains() if not names or view.name in names]
    if undone := set(names) - {view.name for view in found}:
        raise TidepoolError(Code.CONFLICT, f"Somebody has undrained {min(undone)}.")
    return found


def _wait_for(troubles: Callable[[], Iterable[str]], timeout: float | None) -> None:
    deadline, told = time.monotonic() + (math.inf if timeout is None else timeout), ""
    while left := "; ".join(troubles()):
        if time.monotonic() >= deadline:
            raise TidepoolError(Code.UNAVAILABLE, f"Gave up waiting: {left}.")
        if left != told:
            note(f"Waiting: {left}.")
            told = left
        time.sleep(POLL_SECONDS)


def _left_on(view: DrainView) -> str:
    if view.is_cut_off and view.jobs:
        return f"{view.campus} is out of touch, and may be running {counted(view.jobs, 'job')} on {view.name}"
    left = f"{view.name} runs {counted(view.jobs, 'job')} and holds {counted(view.copies, 'checkpoint')}"
    return left + "".join(f", and only drained hosts can resume {each}" for each in view.stranded)


def _lagging(brokers: Iterable[BrokerHealth | None]) -> set[str]:
    return {name for each in brokers if each for name in each.lagging_vaults}


def _unsettled(found: dict[Address, BrokerHealth | None]) -> list[str]:
    unready = (each for each in found.values() if each and not each.ready)
    return [
        *(f"{address} does not answer" for address, each in found.items() if each is None),
        *(f"{each.name} is not ready ({each.state.rstrip('.')})" for each in unready),
        *(f"the vault of {name} lags" for name in sorted(_lagging(found.values()))),
        *(
            f"{each.name} is verifying its files"
            for each in found.values()
            if each and each.ready and each.is_verifying
        ),
    ]
