"""The commands that show and change users and their groups."""

from collections.abc import Callable
from typing import Any, TypeVar

import click

from tidepool.cli.describe import tally
from tidepool.cli.options import SIZE, Parsed, connect, json_option
from tidepool.cli.text import print_json, printable, table
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.limits import group_name, user_name
from tidepool.model.units import counted, format_size

F = TypeVar("F", bound=Callable[..., None])

_SHARES = click.IntRange(min=1)
_SETTINGS = (
    click.option("--quota", type=SIZE, help="Room for the user's inputs, output and results."),
    click.option("--shares", type=_SHARES, help="The user's weight in fair share, at first 1."),
    click.option(
        "--group", type=Parsed("name", group_name), help="Whose shares and usage the user is under."
    ),
    click.option("--admin/--no-admin", default=None, help="Whether the user is an administrator."),
)


def user_settings(command: F) -> F:
    """Named as the arguments of `Admin.set_user`."""
    for option in reversed(_SETTINGS):
        command = option(command)
    return command


@click.command()
@click.argument("name")
@user_settings
@click.option("--mail", metavar="ADDRESS", help="Where the user's `notify` messages go. Empty for none.")
@click.option("--no-group", is_flag=True, help="Take the user out of their group.")
@click.option("--forget-sign-in", is_flag=True, help="Let another of the provider's accounts be this user.")
def user(name: str, no_group: bool, **settings: Any) -> None:
    """Change a user's shares, group, quota, role or mail address."""
    if no_group and settings["group"]:
        raise click.UsageError("Give --group or --no-group, and not both.")
    admin, name = connect().admin, user_name(name)
    if name not in {each.name for each in admin.users()}:
        raise TidepoolError(Code.NOT_FOUND, f"There is no user {name!r}. Add one with `tidepool token user`.")
    settings["group"] = "" if no_group else settings["group"]
    now = admin.set_user(name, **settings)
    role = ("an administrator" if now.admin else "a user") + (f" in {now.group}" if now.group else "")
    shares, quota = counted(now.shares, "share"), format_size(now.quota)
    mail = f" Mail goes to {now.mail}." if now.mail else ""
    click.echo(printable(f"{name} is {role} with {shares} and a quota of {quota}.{mail}"))


@click.command()
@json_option
def users(as_json: bool) -> None:
    """List the users, with their shares, storage and jobs."""
    found = connect().admin.users()
    if as_json:
        print_json(found)
        return
    rows = (
        (
            each.name,
            "admin" if each.admin else "user",
            each.tokens,
            each.shares,
            f"{format_size(each.used)} of {format_size(each.quota)}",
            each.group,
            tally(each.jobs),
        )
        for each in found
    )
    click.echo(table(("USER", "ROLE", "TOKENS", "SHARES", "STORAGE", "GROUP", "JOBS"), rows))


@click.command()
@click.argument("name")
@click.option("--shares", type=_SHARES, required=True, help="The group's weight in fair share, at first 1.")
def group(name: str, shares: int) -> None:
    """Set a group's shares, which its users divide by their own."""
    now = connect().admin.set_group(name, shares=shares)
    click.echo(printable(f"{now.name} has {counted(now.shares, 'share')} and {counted(now.users, 'user')}."))


@click.command()
@json_option
def groups(as_json: bool) -> None:
    """List the groups."""
    found = connect().admin.groups()
    if as_json:
        print_json(found)
        return
    click.echo(table(("GROUP", "SHARES", "USERS"), ((each.name, each.shares, each.users) for each in found)))
