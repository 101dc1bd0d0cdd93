"""`tidepool notify`."""

from typing import TextIO

import click

from tidepool.cli.options import connect, json_option
from tidepool.cli.text import fields, note, print_json
from tidepool.model.limits import user_name
from tidepool.model.notices import Destinations, NotifyView


@click.group()
def notify() -> None:
    """Say where the messages go that jobs ask for with `notify`."""


@notify.command(name="set")
@click.option("--smtp", default="", metavar="URL", help="smtp://HOST, smtp+starttls://HOST or smtps://HOST.")
@click.option("--from", "sender", default="", metavar="ADDRESS", help="Whom the mail is from.")
@click.option("--domain", default="", metavar="NAME", help="Write to USER@NAME if a user has no address.")
@click.option("--login", default="", metavar="NAME", help="On the mail server.")
@click.option(
    "--password-file",
    type=click.File(encoding="utf-8-sig", errors="replace"),
    help="The login's password, or - for stdin.",
)
@click.option("--webhook", default="", metavar="URL", help="Gets each message as a POST of JSON.")
def set_(password_file: TextIO | None, **settings: str) -> None:
    """Name a mail server, a webhook or both. This replaces all earlier settings."""
    if not (settings["smtp"] or settings["webhook"]):
        raise click.UsageError("Give --smtp or --webhook. `tidepool notify off` ends all messages.")
    password = password_file.readline().rstrip("\n") if password_file else ""
    click.echo(_described(connect().admin.set_notify(Destinations(password=password, **settings))))


@notify.command()
def off() -> None:
    """Send no more messages, and drop those that wait."""
    click.echo(_described(connect().admin.set_notify(Destinations())))


@notify.command()
@json_option
def show(as_json: bool) -> None:
    """Show the settings, how many messages wait, and why."""
    view = connect().admin.notify()
    print_json(view) if as_json else click.echo(_described(view))


@notify.command()
@click.argument("user")
def test(user: str) -> None:
    """Send USER a message now, and say what goes wrong."""
    connect().admin.test_notify(user_name(user))
    note("Sent.")


def _described(view: NotifyView) -> str:
    now = view.destinations
    if not (now.smtp or now.webhook):
        return "This pool sends no messages."
    return fields(
        [
            ("Mail server", now.smtp),
            ("Login", now.login),
            ("From", now.sender),
            ("Domain", now.domain),
            ("Webhook", now.webhook),
            ("Waiting", f"{view.waiting:,}"),
            *(("Failing", f"{channel}: {why}") for channel, why in view.troubles.items()),
        ]
    )
