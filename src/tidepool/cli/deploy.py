"""The commands that make a pool and run its nodes. docs/deploy.md walks through them."""

import socket
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from tidepool.cli.text import printable
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.units import format_size, parse_size

if TYPE_CHECKING:
    from tidepool.client.admin import Admin
    from tidepool.config.node_file import NodeFile
    from tidepool.node.folder import Folder

Decorator = Callable[[Callable[..., Any]], Callable[..., Any]]

_directory = click.argument("directory", metavar="DIR", type=click.Path(file_okay=False, path_type=Path))
_token = click.argument("join_token", metavar="TOKEN")
_name = click.option(
    "--name", help="Unique in the pool.  [default: this machine's name, and a server's role]"
)
_campus = click.option("--campus", required=True, help="The campus that the machine is on.")
_listen = click.option("--listen", required=True, metavar="IP:PORT", help="Where to listen.")
_advertise = click.option("--advertise", metavar="HOST:PORT", help="Where others dial it, if not there.")


def _size(flag: str, description: str) -> Decorator:
    def parse(_: click.Context, __: click.Parameter, text: str | None) -> int | None:
        try:
            return None if text is None else parse_size(text)
        except TidepoolError as error:
            raise click.BadParameter(error.message) from None

    return click.option(flag, metavar="SIZE", callback=parse, help=description)


@click.command()
@_directory
@_listen
@_campus
@_name
@_advertise
def init(directory: Path, listen: str, campus: str, name: str | None, advertise: str | None) -> None:
    """Found a pool, with DIR as its first broker's folder.

    A broker uses PORT and the two ports after it.
    """
    from tidepool.client.deployment import ADMIN_FILE, init_pool
    from tidepool.config.node_file import BrokerSettings

    settings = _settings(listen, advertise=advertise, broker=BrokerSettings())
    with _writing(directory):
        init_pool(directory, name or _default_name("broker"), campus, settings)
    click.echo(f"Made a pool. Start it with: tidepool broker run {directory}")
    click.echo(f"Administer it with: export TIDEPOOL_CONFIG={directory.absolute() / ADMIN_FILE}")


@click.group()
def token() -> None:
    """Let a user or a machine into the pool. For administrators."""


@token.command("user")
@click.argument("name")
@_size("--quota", "Room for the user's inputs, output and results.")
@click.option("--shares", type=click.IntRange(min=1), help="The user's weight in fair share.  [default: 1]")
@click.option("--admin/--no-admin", "is_admin", default=None, help="Whether the user may run these commands.")
def token_user(name: str, quota: int | None, shares: int | None, is_admin: bool | None) -> None:
    """Print a client file for a new or existing user."""
    with _admin() as admin:
        admin.set_user(name, quota=quota, shares=shares, admin=is_admin)
        click.echo(admin.add_token(name).to_toml(), nl=False)


@token.command("host")
@_campus
@click.option("--lab", required=True, help="The hosts that may fail together.")
def token_host(campus: str, lab: str) -> None:
    """Print a token with which every host of one lab can join."""
    _print_join_token("host", campus, lab)


@token.command("site")
@_campus
def token_site(campus: str) -> None:
    """Print a token for a site controller."""
    _print_join_token("site", campus)


@token.command("broker")
@_campus
def token_broker(campus: str) -> None:
    """Print a token for a broker. Its bearer gets the pool's keys."""
    _print_join_token("broker", campus)


@click.group()
def fleet() -> None:
    """Describe the campuses, labs and links. For administrators."""


@fleet.command("apply")
@click.argument("file", type=click.Path(path_type=Path))
def fleet_apply(file: Path) -> None:
    """Give the pool the links and closing times in FILE."""
    from tidepool.config.fleet_file import read_fleet

    plans = read_fleet(file).plans
    with _admin() as admin:
        admin.apply_fleet(plans)
    click.echo(f"Applied the plans of {', '.join(plan.name for plan in plans)}.")


@click.command()
@click.argument("node", required=False)
@click.option("--user", metavar="NAME", help="All of a user's client files. The user's jobs stay.")
@click.option("--token", "join_token", metavar="TOKEN", help="A join token. Nodes that used it stay.")
def revoke(node: str | None, user: str | None, join_token: str | None) -> None:
    """Put a node, a user or a join token out of the pool.

    NODE is a host, a site controller or a broker. Its name cannot be used again.
    """
    if sum(given is not None for given in (node, user, join_token)) != 1:
        raise click.UsageError("Give one of NODE, --user and --token.")
    with _admin() as admin:
        if node is not None:
            click.echo(f"Revoked {admin.revoke_member(node).role} {node}.")
        elif user is not None:
            click.echo(f"Revoked the client files of {admin.revoke_user(user).name}.")
        elif join_token is not None:
            admin.revoke_join_token(join_token)
            click.echo("Revoked the join token.")


@click.group()
def broker() -> None:
    """Run a broker: the API, the ledger and the vault."""


@broker.command("join")
@_directory
@_token
@_listen
@_name
@_advertise
def broker_join(
    directory: Path, join_token: str, listen: str, name: str | None, advertise: str | None
) -> None:
    """Make DIR a further broker's folder.

    A broker uses PORT and the two ports after it. TOKEN may be - for standard input.
    """
    from tidepool.config.node_file import BrokerSettings

    _join(
        "broker", directory, join_token, name, _settings(listen, advertise=advertise, broker=BrokerSettings())
    )


@broker.command("run")
@_directory
def broker_run(directory: Path) -> None:
    """Run the broker in DIR until it is told to stop."""
    _run("broker", directory)


@broker.command("recover")
@_directory
@click.option("--without", metavar="NAME", multiple=True, help="Start the ledger without this broker.")
def broker_recover(directory: Path, without: tuple[str, ...]) -> None:
    """Let a pool go on that has stopped to protect its ledger."""
    from tidepool.broker import recovery

    folder = _folder("broker", directory)
    click.echo(recovery.start_without(folder, without) if without else recovery.recover(folder))


@click.group()
def site() -> None:
    """Run a site controller, which looks after a campus's hosts."""


@site.command("join")
@_directory
@_token
@_listen
@_name
@_advertise
def site_join(directory: Path, join_token: str, listen: str, name: str | None, advertise: str | None) -> None:
    """Make DIR a site controller's folder.

    TOKEN may be - for standard input.
    """
    _join("site", directory, join_token, name, _settings(listen, advertise=advertise))


@site.command("run")
@_directory
def site_run(directory: Path) -> None:
    """Run the site controller in DIR until it is told to stop."""
    _run("site", directory)


@click.group()
def host() -> None:
    """Lend a machine to the pool, and take it back."""


@host.command("join")
@_directory
@_token
@_name
@click.option(
    "--listen", default="0.0.0.0:7720", show_default=True, metavar="IP:PORT", help="For other hosts."
)
@click.option("--slots", type=click.IntRange(1, 4096), help="Jobs at once.  [default: as many of 2GB as fit]")
@click.option("--cores", type=click.IntRange(1, 4096), help="Cores to lend.  [default: all]")
@_size("--memory", "Memory to lend.  [default: three quarters]")
@_size("--disk", "Disk to lend.  [default: half of what is free]")
@click.option("--label", "labels", multiple=True, help="Something that jobs can ask for. May be repeated.")
def host_join(directory: Path, join_token: str, name: str | None, listen: str, **lent: Any) -> None:
    """Make DIR a host's folder.

    TOKEN may be - for standard input. What is lent can be changed later in DIR/node.toml.
    """
    from tidepool.node.machine import host_settings

    settings = host_settings(directory, **lent)
    _join("host", directory, join_token, name, _settings(listen, host=settings))
    click.echo(
        f"It lends slots: {settings.slots}, cores: {settings.cores}, "
        f"memory: {format_size(settings.memory)}, disk: {format_size(settings.disk)}."
    )


@host.command("run")
@_directory
def host_run(directory: Path) -> None:
    """Run the host's agent in DIR until it is told to stop."""
    _run("host", directory)


@host.command("reclaim")
@_directory
def host_reclaim(directory: Path) -> None:
    """Take the machine back: its jobs go elsewhere, until `lend`."""
    from tidepool.host import owner

    with _writing(directory):
        is_running = owner.reclaim(_folder("host", directory).path)
    click.echo(
        "Reclaimed." if is_running else "Reclaimed. The agent is not running, and will see it at start."
    )


@host.command("lend")
@_directory
def host_lend(directory: Path) -> None:
    """Let the machine take jobs again."""
    from tidepool.host import owner

    with _writing(directory):
        is_running = owner.lend(_folder("host", directory).path)
    click.echo("Lent." if is_running else f"Lent. Start the agent with: tidepool host run {directory}")


def _print_join_token(role: str, campus: str, lab: str | None = None) -> None:
    from tidepool.model.views import JoinGrant, Role

    with _admin() as admin:
        click.echo(admin.add_join_token(JoinGrant(Role(role), campus, lab)))


def _join(role: str, directory: Path, text: str, name: str | None, settings: "NodeFile") -> None:
    from tidepool.client.deployment import join_pool
    from tidepool.node.tokens import JoinToken

    given = JoinToken.decode(sys.stdin.read(1 << 16) if text == "-" else text)
    if given.role != role:
        raise TidepoolError(
            Code.INVALID, f"That token is for a {given.role}. Get one from `tidepool token {role}`."
        )
    with _writing(directory):
        joined = join_pool(directory, given, name or _default_name(role), settings).identity
    click.echo(printable(f"Joined as {role} {joined.name} in {joined.lab or joined.campus}."))
    click.echo(f"Start it with: tidepool {role} run {directory}")


def _run(role: str, directory: Path) -> None:
    from tidepool.node.roles import entry_of
    from tidepool.node.running import run_node

    folder = _folder(role, directory)
    run_node(folder, entry_of(folder.identity.role))


def _folder(role: str, directory: Path) -> "Folder":
    from tidepool.model.views import Role
    from tidepool.node.folder import Folder

    return Folder.load(directory, Role(role))


def _settings(listen: str, advertise: str | None = None, **tables: Any) -> "NodeFile":
    from tidepool.config.node_file import NodeFile
    from tidepool.net.addresses import checked_address, checked_listen_address

    return NodeFile(
        checked_listen_address(listen), checked_address(advertise) if advertise else None, **tables
    )


def _default_name(role: str) -> str:
    machine = socket.gethostname().partition(".")[0]
    return machine if role == "host" else f"{machine}-{role}"


@contextmanager
def _admin() -> Iterator["Admin"]:
    from tidepool.client import Client

    with Client() as client:
        yield client.admin


@contextmanager
def _writing(directory: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise TidepoolError(Code.UNFIT_MACHINE, f"Cannot write in {directory}: {error.strerror}.") from None
