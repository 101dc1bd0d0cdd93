"""What the client commands share: their connection, and the types of their arguments."""

from collections.abc import Callable
from itertools import islice

import click

from tidepool.cli.text import note
from tidepool.client import Client, JobState
from tidepool.client.transport import FOREVER, PATIENCE_SECONDS
from tidepool.model.errors import TidepoolError
from tidepool.model.units import parse_duration, parse_size

COMPLETIONS = 200


class Parsed(click.ParamType[object]):
    def __init__(self, name: str, parse: Callable[[str], object]) -> None:
        self.name = name
        self._parse = parse

    def convert(self, value: object, param: click.Parameter | None, ctx: click.Context | None) -> object:
        try:
            return self._parse(value) if isinstance(value, str) else value
        except TidepoolError as error:
            self.fail(error.message, param, ctx)


SIZE = Parsed("size", parse_size)
DURATION = Parsed("duration", parse_duration)

json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")
state_option = click.option(
    "--state",
    type=click.Choice([state.value for state in JobState]),
    callback=lambda _context, _option, name: name and JobState(name),
    help="Only the jobs that are in this state.",
)
user_option = click.option("--user", metavar="NAME", help="Act on that user's jobs (administrators only).")


def connect(as_user: str | None = None, *, endless: bool = False) -> Client:
    """A client that is closed when the command ends. An endless one outlasts any outage."""
    client = Client(patience=FOREVER if endless else PATIENCE_SECONDS, on_outage=note, as_user=as_user)
    return click.get_current_context().with_resource(client)


def complete_job(ctx: click.Context, param: click.Parameter, typed: str) -> list[str]:
    try:
        with Client(patience=0) as client:
            recent = islice(client.jobs(page=COMPLETIONS), COMPLETIONS)
            return [view.id for view in recent if view.id.startswith(typed)]
    except TidepoolError:
        return []
