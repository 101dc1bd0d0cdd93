"""The commands that make a pool and run its nodes. docs/deploy.md walks through them."""

import socket
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import click

from tidepool.cli.options import SIZE, Parsed, connect
from tidepool.cli.owner import host_leave, host_status, when_lent
from tidepool.cli.text import printable
from tidepool.config.fleet_file import read_fleet
from tidepool.config.node_file import BrokerSettings, NodeFile
from tidepool.config.reader import BadValue
from tidepool.config.timetable import checked_period
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.flavours import Vms
from tidepool.model.units import format_size, parse_rate
from tidepool.model.views import JoinGrant, Role
from tidepool.net.addresses import checked_address, checked_listen_address
from tidepool.node.folder import Folder, writing_in
from tidepool.node.machine import host_settings
from tidepool.node.service import prepare_service, start_service, unit_name
from tidepool.node.tokens import JoinToken

_directory = click.argument("directory", metavar="DIR", type=click.Path(file_okay=False, path_type=Path))
_token = click.argument("join_token", metavar="TOKEN")
_name = click.option(
    "--name", help="Unique in the pool.  [default: this machine's name, and a server's role]"
)
_campus = click.option("--campus", required=True, help="The campus that the machine is on.")
_listen = click.option("--listen", required=True, metavar="IP:PORT", help="Where to listen.")
_advertise = click.option("--advertise", metavar="HOST:PORT", help="Where others dial it, if not there.")
service_option = click.option(
    "--service", is_flag=True, help="Also run it under systemd, now and at every boot."
)


@click.command()
@_directory
@_listen
@_campus
@_name
@_advertise
@service_option
def init(
    directory: Path, listen: str, campus: str, name: str | None, advertise: str | None, service: bool
) -> None:
    """Found a pool, with DIR as its first broker's folder.

    A broker uses PORT and the two ports after it.
    """
    from tidepool.client.deployment import ADMIN_FILE, init_pool

    settings = _settings(listen, advertise=advertise, broker=BrokerSettings())
    with making(Role.BROKER, directory, service):
        init_pool(directory, name or _default_name(Role.BROKER), campus, settings)
        click.echo("Made a pool.")
    click.echo(f"Administer it with: export TIDEPOOL_CONFIG={directory.absolute() / ADMIN_FILE}")


@click.group()
def token() -> None:
    """Let a user or a machine into the pool. For administrators."""


@token.command("user")
@click.argument("name")
@click.option("--quota", type=SIZE, help="Room for the user's inputs, output and results.")
@click.option("--shares", type=click.IntRange(min=1), help="The user's weight in fair share.  [default: 1]")
@click.option("--admin/--no-admin", "is_admin", default=None, help="Whether the user may run these commands.")
def token_user(name: str, quota: int | None, shares: int | None, is_admin: bool | None) -> None:
    """Print a client file for a new or existing user."""
    admin = connect().admin
    admin.set_user(name, quota=quota, shares=shares, admin=is_admin)
    click.echo(admin.add_token(name).to_toml(), nl=False)


@token.command("host")
@_campus
@click.option("--lab", required=True, help="The hosts that may fail together.")
def token_host(campus: str, lab: str) -> None:
    """Print a token with which every host of one lab can join."""
    _print_join_token(Role.HOST, campus, lab)


@token.command("site")
@_campus
def token_site(campus: str) -> None:
    """Print a token for a site controller."""
    _print_join_token(Role.SITE, campus)


@token.command("broker")
@_campus
def token_broker(campus: str) -> None:
    """Print a token for a broker. Its bearer gets the pool's keys."""
    _print_join_token(Role.BROKER, campus)


@click.group()
def fleet() -> None:
    """Describe the campuses, labs and links. For administrators."""


@fleet.command("apply")
@click.argument("file", type=click.Path(path_type=Path))
def fleet_apply(file: Path) -> None:
    """Give the pool the links and closing times in FILE."""
    plans = read_fleet(file).plans
    connect().admin.apply_fleet(plans)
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
    admin = connect().admin
    if node is not None:
        member = admin.revoke_member(node)
        unknown = (
            f"No machine is enrolled as {node}. In case the recovery forgot one, the name is now barred."
        )
        click.echo(f"Revoked {member.role} {node}." if member.campus else unknown)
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
@service_option
def broker_join(
    directory: Path, join_token: str, listen: str, name: str | None, advertise: str | None, service: bool
) -> None:
    """Make DIR a further broker's folder.

    A broker uses PORT and the two ports after it. TOKEN may be - for standard input.
    """
    from tidepool.broker.replication.process import NEEDS_ETCD, has_etcd

    if not has_etcd():  # once it is enrolled, the others count on it
        raise TidepoolError(Code.UNFIT_MACHINE, NEEDS_ETCD)

    settings = _settings(listen, advertise=advertise, broker=BrokerSettings())
    _join(Role.BROKER, directory, join_token, name, settings, service)


@broker.command("run")
@_directory
def broker_run(directory: Path) -> None:
    """Run the broker in DIR until it is told to stop."""
    _run(Role.BROKER, directory)


@broker.command("recover")
@_directory
@click.option("--without", metavar="NAME", multiple=True, help="Start the ledger without this broker.")
def broker_recover(directory: Path, without: tuple[str, ...]) -> None:
    """Let a pool go on that has stopped to protect its ledger."""
    from tidepool.broker import recovery

    folder = Folder.load(directory, Role.BROKER)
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
@service_option
def site_join(
    directory: Path, join_token: str, listen: str, name: str | None, advertise: str | None, service: bool
) -> None:
    """Make DIR a site controller's folder.

    TOKEN may be - for standard input.
    """
    _join(Role.SITE, directory, join_token, name, _settings(listen, advertise=advertise), service)


@site.command("run")
@_directory
def site_run(directory: Path) -> None:
    """Run the site controller in DIR until it is told to stop."""
    _run(Role.SITE, directory)


@click.group(commands=[host_status, host_leave])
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
@click.option("--memory", type=SIZE, help="Memory to lend.  [default: three quarters]")
@click.option("--disk", type=SIZE, help="Disk to lend.  [default: half of what is free]")
@click.option("--label", "labels", multiple=True, help="Something that jobs can ask for. May be repeated.")
@click.option(
    "--vms",
    type=click.Choice(Vms, case_sensitive=False),
    default=Vms.KVM,
    help="How to run virtual machines, if QEMU is installed. kvm falls back to emulation.  [default: kvm]",
)
@click.option("--always", is_flag=True, help="Lend it even when it is not idle. For a dedicated machine.")
@click.option(
    "--hours",
    multiple=True,
    type=Parsed("period", checked_period),
    help="Lend it only then, as in 'Mon-Fri 18:00-08:00'. May be repeated.",
)
@click.option(
    "--serve-in-use/--no-serve-in-use",
    default=True,
    help="Whether it serves its copies while it is not lent.  [default: it does]",
)
@click.option(
    "--network-rate",
    type=Parsed("rate", parse_rate),
    help="The most that it sends, and receives, as in 100Mbit.  [default: no limit]",
)
@click.option(
    "--daily-writes", type=SIZE, help="The most that it writes to disk in a day.  [default: no limit]"
)
@service_option
def host_join(
    directory: Path, join_token: str, name: str | None, listen: str, service: bool, **lent: Any
) -> None:
    """Make DIR a host's folder.

    TOKEN may be - for standard input. What is lent can be changed later in DIR/node.toml.
    """
    if lent["always"] and lent["hours"]:
        raise click.UsageError("Give only one of --always and --hours.")
    try:
        settings = host_settings(directory, **lent)
    except BadValue as error:
        raise click.UsageError(str(error)) from None
    _join(Role.HOST, directory, join_token, name, _settings(listen, host=settings), service)
    click.echo(
        f"It lends slots: {settings.slots}, cores: {settings.cores}, "
        f"memory: {format_size(settings.memory)}, disk: {format_size(settings.disk)}."
    )
    click.echo(f"It is lent {when_lent(settings)}.")


@host.command("run")
@_directory
def host_run(directory: Path) -> None:
    """Run the host's agent in DIR until it is told to stop."""
    _run(Role.HOST, directory)


@host.command("reclaim")
@_directory
def host_reclaim(directory: Path) -> None:
    """Take the machine back: its jobs go elsewhere, until `lend`."""
    from tidepool.host import owner

    with writing_in(directory):
        is_running = owner.reclaim(Folder.load(directory, Role.HOST).path)
    click.echo(
        "Reclaimed." if is_running else "Reclaimed. The agent is not running, and will see it at start."
    )


@host.command("lend")
@_directory
def host_lend(directory: Path) -> None:
    """Undo `reclaim`: the machine takes jobs again whenever it is idle."""
    from tidepool.host import owner

    with writing_in(directory):
        is_running = owner.lend(Folder.load(directory, Role.HOST).path)
    click.echo("Lent." if is_running else f"Lent. Start the agent with: tidepool host run {directory}")


def _print_join_token(role: Role, campus: str, lab: str | None = None) -> None:
    click.echo(connect().admin.add_join_token(JoinGrant(role, campus, lab)))


def _join(
    role: Role, directory: Path, text: str, name: str | None, settings: NodeFile, service: bool
) -> None:
    from tidepool.client.deployment import join_pool

    given = JoinToken.decode(sys.stdin.read(1 << 16) if text == "-" else text)
    if given.role is not role:
        raise TidepoolError(
            Code.INVALID, f"That token is for a {given.role}. Get one from `tidepool token {role}`."
        )
    with making(role, directory, service):
        joined = join_pool(directory, given, name or _default_name(role), settings).identity
        click.echo(printable(f"Joined as {role} {joined.name} in {joined.lab or joined.campus}."))


@contextmanager
def making(role: Role, directory: Path, service: bool) -> Iterator[None]:
    """Around the making of a node's folder: starts it as a service, or says how to run it."""
    if service:
        prepare_service(role, directory)
    with writing_in(directory):
        yield
    if service:
        start_service(role)
    click.echo(
        f"It runs as {unit_name(role)}." if service else f"Start it with: tidepool {role} run {directory}"
    )


def _run(role: Role, directory: Path) -> None:
    from tidepool.node.roles import entry_of
    from tidepool.node.running import run_node

    run_node(Folder.load(directory, role), entry_of(role))


def _settings(listen: str, advertise: str | None = None, **tables: Any) -> NodeFile:
    return NodeFile(
        checked_listen_address(listen), checked_address(advertise) if advertise else None, **tables
    )


def _default_name(role: Role) -> str:
    machine = socket.gethostname().partition(".")[0]
    return machine if role is Role.HOST else f"{machine}-{role}"
