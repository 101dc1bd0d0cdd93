"""The commands that let users and machines into a pool, and put them out."""

import os
import re
import stat
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

import click

from tidepool.cli.nodes import campus_option, token_text
from tidepool.cli.options import Parsed, connect, json_option
from tidepool.cli.text import note, print_json, table, utc
from tidepool.cli.users import user_settings
from tidepool.client.config import ClientConfig
from tidepool.client.user_list import read_users
from tidepool.durable import make_directory, write_file
from tidepool.model.access import TokenView, hash_token, id_of
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import TOKEN_ID_CHARACTERS, TokenId
from tidepool.model.limits import MAX_SECONDS, user_name
from tidepool.model.units import counted, parse_duration
from tidepool.model.views import JoinGrant, Role

_is_id = re.compile(f"[0-9a-f]{{{TOKEN_ID_CHARACTERS}}}").fullmatch


def lifetime(text: str) -> float:
    if not 0 < (seconds := parse_duration(text)) <= MAX_SECONDS:
        raise TidepoolError(Code.INVALID, "A token lasts from a second to ten years, or else for ever.")
    return seconds


_expires = click.option(
    "--expires", type=Parsed("duration", lifetime), help="After this long, such as 90d. Default: never."
)


@click.group()
def token() -> None:
    """Let a user or a machine into the pool. For administrators."""


@token.command("user")
@click.argument("name")
@user_settings
@_expires
def token_user(name: str, expires: float | None, **settings: Any) -> None:
    """Print a client file for a new or existing user. NAME may be a mail address."""
    admin = connect().admin
    admin.set_user(name, **settings)
    _print_secret(admin.add_token(name, expires_in=expires).to_toml())


@token.command("users")
@click.argument("file", type=click.Path(dir_okay=False, path_type=Path))
@click.option(
    "--into", required=True, type=click.Path(file_okay=False, path_type=Path), help="For each NAME.toml."
)
@_expires
def token_users(file: Path, into: Path, expires: float | None) -> None:
    """Add or change the users in FILE, and write a client file for each who has none in that folder.

    A client file that has expired is replaced.

    FILE has a name or a mail address on each line. Or it is a spreadsheet, saved as CSV, with a column
    called user or email, and perhaps group, shares and quota.
    """
    users, left_out = read_users(file)
    if left_out:
        note(f"These columns are not used: {', '.join(left_out)}.")
    admin = connect().admin
    known = {each.name: each for each in admin.users()}
    served = {each.name for each in users if each.name in known and (into / f"{each.name}.toml").exists()}
    expired = {each.id for each in admin.tokens() if each.state == "expired"}
    renewed = {name for name in served if expired and _token_in(into / f"{name}.toml") in expired}
    served -= renewed
    for name in sorted(known.keys() & {each.name for each in users} - served):
        if known[name].admin:
            raise TidepoolError(
                Code.CONFLICT,
                f"{name} is an administrator, and their client file would be one too. Take them off the "
                f"list. If they need a file, run `tidepool token user {name}`.",
            )
    try:
        make_directory(into)
        configs = admin.add_users([each for each in users if each.name not in served], expires_in=expires)
        for name, config in configs.items():
            write_file(into / f"{name}.toml", config.to_toml().encode())
    except OSError as error:
        raise TidepoolError(Code.INVALID, f"Cannot write in {into}: {error.strerror}.") from None
    admin.set_users([each for each in users if each.name in served])
    added = counted(sum(each.name not in known for each in users), "user")
    kept = f" {len(served):,} already had one there." if served else ""
    kept = f" {len(renewed):,} of those had expired.{kept}" if renewed else kept
    click.echo(f"Added {added}, and wrote {counted(len(configs), 'client file')} in {into}.{kept}")


def _token_in(file: Path) -> TokenId | None:
    try:
        return id_of(hash_token(ClientConfig.load(file).token))
    except TidepoolError as error:
        note(f"{error.message} It is left as it is. Delete it to have a new one written.")
        return None


@token.command("host")
@campus_option
@click.option("--lab", required=True, help="The hosts that may fail together.")
@_expires
def token_host(campus: str, lab: str, expires: float | None) -> None:
    """Print a token with which every host of one lab can join."""
    _print_join_token(JoinGrant(Role.HOST, campus, lab), expires)


@token.command("site")
@campus_option
@_expires
def token_site(campus: str, expires: float | None) -> None:
    """Print a token with which one site controller can join."""
    _print_join_token(JoinGrant(Role.SITE, campus), expires)


@token.command("broker")
@campus_option
@_expires
def token_broker(campus: str, expires: float | None) -> None:
    """Print a token with which one broker can join. Its bearer gets the pool's keys."""
    _print_join_token(JoinGrant(Role.BROKER, campus), expires)


@token.command("list")
@click.option("--user", type=Parsed("name", user_name), help="Only that user's.")
@json_option
def token_list(user: str | None, as_json: bool) -> None:
    """List users' tokens and join tokens, by their ids."""
    found = [each for each in connect().admin.tokens() if user in (None, each.user)]
    if as_json:
        print_json(found)
        return
    rows = (
        (t.id, t.kind, _bearer(t), t.state, utc(t.issued_at), t.issued_by, utc(t.expires_at) or "never")
        for t in found
    )
    click.echo(table(("ID", "KIND", "FOR", "STATE", "ISSUED", "BY", "EXPIRES"), rows))


@token.command("revoke")
@click.argument("ids", metavar="ID...", nargs=-1, required=True)
def token_revoke(ids: tuple[str, ...]) -> None:
    """Revoke tokens by their ids. Jobs and nodes that came in with them stay."""
    _revoke_tokens(ids)


@click.command()
@click.argument("node", required=False)
@click.option("--user", metavar="NAME", help="All of a user's client files. The user's jobs stay.")
@click.option("--token", "join_token", metavar="TOKEN", help="A token's id, a join token, or - for stdin.")
def revoke(node: str | None, user: str | None, join_token: str | None) -> None:
    """Put a node, a user or a token out of the pool.

    NODE is a host, a site controller or a broker. Only a host's name can be used again, by `host join
    --replace`.
    """
    if sum(given is not None for given in (node, user, join_token)) != 1:
        raise click.UsageError("Give one of NODE, --user and --token.")
    if join_token and _is_id(join_token):
        _revoke_tokens((join_token,))
        return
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


def _revoke_tokens(ids: tuple[str, ...]) -> None:
    if not all(map(_is_id, ids)):  # it may be a secret, so it is neither sent nor shown
        raise click.UsageError(f"An id is {TOKEN_ID_CHARACTERS} hex digits, as `tidepool token list` shows.")
    admin = connect().admin
    for each in dict.fromkeys(ids):
        view = admin.revoke_token(each)
        click.echo(f"Revoked {view.id}, a {view.kind} token for {_bearer(view)}.")


def _bearer(view: TokenView) -> str | None:
    return view.user or view.lab or view.campus


def _print_join_token(grant: JoinGrant, expires: float | None) -> None:
    _print_secret(connect().admin.add_join_token(grant, expires_in=expires) + "\n")


def _print_secret(text: str) -> None:
    """A file that the shell made for it is usually open to every user of the machine."""
    with suppress(OSError):  # stdout may be another user's file, or no descriptor at all
        mode = os.fstat(sys.stdout.fileno()).st_mode
        if stat.S_ISREG(mode):
            os.fchmod(sys.stdout.fileno(), mode & stat.S_IRWXU)
    click.echo(text, nl=False)
