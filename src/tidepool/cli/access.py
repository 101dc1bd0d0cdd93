"""The commands that let users and machines into a pool, and put them out."""

import os
import stat
import sys
from contextlib import suppress

import click

from tidepool.cli.nodes import campus_option, token_text
from tidepool.cli.options import SIZE, connect
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.units import counted, format_size
from tidepool.model.views import JoinGrant, Role

_quota = click.option("--quota", type=SIZE, help="Room for the user's inputs, output and results.")
_shares = click.option(
    "--shares", type=click.IntRange(min=1), help="The user's weight in fair share, at first 1."
)
_admin = click.option(
    "--admin/--no-admin", "is_admin", default=None, help="Whether the user is an administrator."
)


@click.group()
def token() -> None:
    """Let a user or a machine into the pool. For administrators."""


@token.command("user")
@click.argument("name")
@_quota
@_shares
@_admin
def token_user(name: str, quota: int | None, shares: int | None, is_admin: bool | None) -> None:
    """Print a client file for a new or existing user."""
    admin = connect().admin
    admin.set_user(name, quota=quota, shares=shares, admin=is_admin)
    _print_secret(admin.add_token(name).to_toml())


@token.command("host")
@campus_option
@click.option("--lab", required=True, help="The hosts that may fail together.")
def token_host(campus: str, lab: str) -> None:
    """Print a token with which every host of one lab can join."""
    _print_join_token(Role.HOST, campus, lab)


@token.command("site")
@campus_option
def token_site(campus: str) -> None:
    """Print a token with which one site controller can join."""
    _print_join_token(Role.SITE, campus)


@token.command("broker")
@campus_option
def token_broker(campus: str) -> None:
    """Print a token with which one broker can join. Its bearer gets the pool's keys."""
    _print_join_token(Role.BROKER, campus)


@click.command()
@click.argument("name")
@_quota
@_shares
@_admin
def user(name: str, quota: int | None, shares: int | None, is_admin: bool | None) -> None:
    """Change a user's shares, quota or role."""
    admin = connect().admin
    if name not in {each.name for each in admin.users()}:
        raise TidepoolError(
            Code.NOT_FOUND, f"There is no user {name[:80]!r}. Add one with `tidepool token user`."
        )
    now = admin.set_user(name, quota=quota, shares=shares, admin=is_admin)
    role = "an administrator" if now.admin else "a user"
    click.echo(
        f"{name} is {role} with {counted(now.shares, 'share')} and a quota of {format_size(now.quota)}."
    )


@click.command()
@click.argument("node", required=False)
@click.option("--user", metavar="NAME", help="All of a user's client files. The user's jobs stay.")
@click.option(
    "--token", "join_token", metavar="TOKEN", help="A join token, or - for stdin. Nodes that used it stay."
)
def revoke(node: str | None, user: str | None, join_token: str | None) -> None:
    """Put a node, a user or a join token out of the pool.

    NODE is a host, a site controller or a broker. Its name cannot be used again.
    """
    if sum(given is not None for given in (node, user, join_token)) != 1:
        raise click.UsageError("Give one of NODE, --user and --token.")
    admin = connect().admin
    if node is not None:
        member = admin.revoke_member(node)
        if not member.campus:
            raise TidepoolError(
                Code.NOT_FOUND,
                f"No machine is enrolled as {node}. Check the name, and for a user give --user. "
                "In case the recovery forgot such a machine, the name is now barred.",
            )
        click.echo(f"Revoked {member.role} {node}.")
    elif user is not None:
        click.echo(f"Revoked the client files of {admin.revoke_user(user).name}.")
    elif join_token is not None:
        admin.revoke_join_token(token_text(join_token))
        click.echo("Revoked the join token.")


def _print_join_token(role: Role, campus: str, lab: str | None = None) -> None:
    _print_secret(connect().admin.add_join_token(JoinGrant(role, campus, lab)) + "\n")


def _print_secret(text: str) -> None:
    """A file that the shell made for it is usually open to every user of the machine."""
    with suppress(OSError):  # stdout may be another user's file, or no descriptor at all
        mode = os.fstat(sys.stdout.fileno()).st_mode
        if stat.S_ISREG(mode):
            os.fchmod(sys.stdout.fileno(), mode & stat.S_IRWXU)
    click.echo(text, nl=False)
