"""`tidepool audit`."""

import time
from contextlib import suppress
from datetime import UTC, datetime
from itertools import islice

import click

from tidepool.cli.options import Parsed, connect, json_option
from tidepool.cli.spreadsheets import csv_option, print_csv
from tidepool.cli.text import note, print_json, table, utc
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.units import parse_duration

SHOWN = 100


def _moment(text: str) -> float:
    with suppress(TidepoolError):
        return time.time() - parse_duration(text)
    try:
        given = datetime.fromisoformat(text.strip())
    except ValueError:
        raise TidepoolError(Code.INVALID, "Write an age such as 30d, or a date such as 2027-01-31.") from None
    return given.replace(tzinfo=given.tzinfo or UTC).timestamp()


@click.command()
@click.option("--user", metavar="NAME", help="What that user or node did, and what was done to them.")
@click.option("--action", metavar="NAME", help="Such as job.logs, or token for all that begin so.")
@click.option("--since", type=Parsed("when", _moment), help="An age such as 30d, or a date in UTC.")
@click.option("--all", "wants_all", is_flag=True, help=f"And not only the last {SHOWN}.")
@csv_option
@json_option
def audit(
    user: str | None, action: str | None, since: float | None, wants_all: bool, as_csv: bool, as_json: bool
) -> None:
    """Show who did what to users, tokens, nodes and others' jobs, and when.

    The latest is last. With --since, --csv or --json it shows all that match.
    """
    if as_csv and as_json:
        raise click.UsageError("Give --csv or --json, and not both.")
    found = connect().admin.audit(user=user, action=action, since=since)
    is_whole = wants_all or as_csv or as_json or since is not None
    entries = list(islice(found, None if is_whole else SHOWN))[::-1]
    if as_json:
        print_json(entries)
        return
    headings = ("TIME", "ACTOR", "TOKEN", "ACTION", "SUBJECT", "USER", "DETAIL")
    rows = ((utc(e.at), e.actor, e.token, e.action, e.subject, e.user, e.detail) for e in entries)
    if as_csv:
        print_csv([each.lower() for each in headings], rows)
        return
    click.echo(table(headings, rows))
    if next(found, None):
        note(f"These are the last {SHOWN}. Give --since or --all for more.")
