"""`tidepool usage`."""

import re
from collections.abc import Iterable
from typing import NamedTuple

import click

from tidepool.cli.options import Parsed, connect, json_option
from tidepool.cli.spreadsheets import csv_option, print_csv
from tidepool.cli.text import print_json, table
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.upkeep import MONTH_PATTERN, Usage

NO_GROUP = "(no group)"


class _Sheet(NamedTuple):
    headings: tuple[str, ...]
    rows: Iterable[tuple[str | float, ...]]  # names, then seconds, and last kWh
    is_of_lending: bool = False  # its last seconds are what was lent and what was used


def _month(text: str) -> str:
    if not re.fullmatch(MONTH_PATTERN, text):
        raise TidepoolError(Code.INVALID, f"{text[:40]!r} is not a month. Write one such as 2027-01.")
    return text


@click.command()
@click.option("--from", "first", type=Parsed("month", _month), help="The first month to count, as 2027-01.")
@click.option("--to", "last", type=Parsed("month", _month), help="The last month to count.")
@click.option("--by", type=click.Choice(["user", "group", "campus", "lab"]), help="Only that table.")
@csv_option
@json_option
def usage(first: str | None, last: str | None, by: str | None, as_csv: bool, as_json: bool) -> None:
    """Show the hours that users and groups ran on each campus, and that each campus and lab lent.

    Only an administrator sees other users' and groups'. Months are in UTC, and by default all count.
    """
    if first and last and first > last:
        raise click.UsageError("--from is later than --to.")
    if as_csv and as_json:
        raise click.UsageError("Give --csv or --json, and not both.")
    found = connect().admin.usage(first, last)
    sheets, has_energy = _sheets(found), any(each.kwh for each in found.labs)
    if as_json:
        parts = {"user": found.users, "group": found.groups, "campus": found.campuses, "lab": found.labs}
        print_json(parts[by] if by else found)
    elif as_csv:
        headings, rows, _ = sheets[by or "user"]
        hours = (
            [each if isinstance(each, str) else round(each, 4) for each in _in_hours(row, has_energy)]
            for row in rows
        )
        headings += ("KWH",) * has_energy
        names = (each.replace("USED", "SLOT-HOURS USED").lower() for each in headings)
        print_csv([re.sub("[ -]", "_", each) for each in names], hours)
    else:
        has_groups = any(each.group for each in found.groups)
        shown = [by] if by else [name for name in sheets if name != "group" or has_groups]
        click.echo("\n\n".join(_table(sheets[name], has_energy) for name in shown))


def _sheets(found: Usage) -> dict[str, _Sheet]:
    ran, lent = ("CAMPUS", "SLOT-HOURS", "CORE-HOURS"), ("SLOT-HOURS LENT", "USED")
    users = ((u.user, u.campus, u.slot_seconds, u.core_seconds, u.kwh) for u in found.users)
    groups = ((g.group or NO_GROUP, g.campus, g.slot_seconds, g.core_seconds, g.kwh) for g in found.groups)
    campuses = ((c.campus, c.lent_slot_seconds, c.used_slot_seconds, c.kwh) for c in found.campuses)
    labs = (
        (x.lab, x.campus, x.lent_host_seconds, x.lent_slot_seconds, x.used_slot_seconds, x.kwh)
        for x in found.labs
    )
    return {
        "user": _Sheet(("USER", *ran), users),
        "group": _Sheet(("GROUP", *ran), groups),
        "campus": _Sheet(("CAMPUS", *lent), campuses, is_of_lending=True),
        "lab": _Sheet(("LAB", "CAMPUS", "HOST-HOURS LENT", *lent), labs, is_of_lending=True),
    }


def _in_hours(row: tuple[str | float, ...], has_energy: bool) -> list[str | float]:
    *rest, kwh = row
    return [each if isinstance(each, str) else each / 3600 for each in rest] + [kwh] * has_energy


def _table(sheet: _Sheet, has_energy: bool) -> str:
    def cells(row: tuple[str | float, ...]) -> list[str | None]:
        shown: list[str | None] = [
            each if isinstance(each, str) else f"{each:,.2f}" for each in _in_hours(row, has_energy)
        ]
        if sheet.is_of_lending:
            lent, used = map(float, row[-3:-1])
            shown.insert(len(sheet.headings), f"{used / lent:.0%}" if lent else None)
        return shown

    headings = (*sheet.headings, *["SHARE"] * sheet.is_of_lending, *["KWH"] * has_energy)
    return table(headings, map(cells, sheet.rows))
