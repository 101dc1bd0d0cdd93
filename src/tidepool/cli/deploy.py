"""The commands that found a pool and run its servers. docs/deploy.md walks through them."""

from pathlib import Path

import click

from tidepool.cli.nodes import (
    campus_option,
    default_name,
    directory_argument,
    join_node,
    making,
    name_option,
    node_settings,
    run_folder,
    service_option,
    token_argument,
)
from tidepool.config.node_file import BrokerSettings
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.sign_in import pool_code
from tidepool.model.views import Role
from tidepool.node.folder import ADMIN_FILE, Folder, Layout, writing_in

_listen = click.option("--listen", required=True, metavar="IP:PORT", help="Where to listen.")
_advertise = click.option("--advertise", metavar="HOST:PORT", help="Where others dial it, if not there.")


@click.command()
@directory_argument
@_listen
@campus_option
@name_option
@_advertise
@service_option
def init(
    directory: Path, listen: str, campus: str, name: str | None, advertise: str | None, service: bool
) -> None:
    """Found a pool, with DIR as its first broker's folder.

    A broker uses PORT and the two ports after it.
    """
    from tidepool.client.deployment import init_pool

    settings = node_settings(listen, advertise=advertise, broker=BrokerSettings())
    with making(Role.BROKER, directory, service):
        init_pool(directory, name or default_name(Role.BROKER), campus, settings)
        click.echo("Made a pool.")
    click.echo(f"Administer it with: export TIDEPOOL_CONFIG={directory.absolute() / ADMIN_FILE}")


@click.group()
def broker() -> None:
    """Run a broker: the API, the ledger and the vault."""


@broker.command("join")
@directory_argument
@token_argument
@_listen
@name_option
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

    settings = node_settings(listen, advertise=advertise, broker=BrokerSettings())
    join_node(Role.BROKER, directory, join_token, name, settings, service)


@broker.command("run")
@directory_argument
def broker_run(directory: Path) -> None:
    """Run the broker in DIR until it is told to stop."""
    run_folder(Role.BROKER, directory)


@broker.command("recover")
@directory_argument
@click.option("--without", metavar="NAME", multiple=True, help="Start the ledger without this broker.")
def broker_recover(directory: Path, without: tuple[str, ...]) -> None:
    """Let a pool go on that has stopped to protect its ledger."""
    from tidepool.broker import recovery

    folder = Folder.load(directory, Role.BROKER)
    click.echo(recovery.start_without(folder, without) if without else recovery.recover(folder))


@broker.command("rekey")
@directory_argument
@click.option(
    "--from",
    "source",
    metavar="FILE",
    type=click.Path(dir_okay=False, path_type=Path),
    help="A copy of credentials/pool.json, from the broker that made the new key.",
)
def broker_rekey(directory: Path, source: Path | None) -> None:
    """Change the pool's key, as after the theft of a backup.

    Stop every broker first, and run this on each. Every client file and join token then stops working.
    """
    from tidepool.broker import rekey
    from tidepool.broker.peers import read_roster
    from tidepool.node.running import locked

    folder = Folder.load(directory, Role.BROKER)
    with locked(folder.path, "The broker"), writing_in(folder.path):
        keys = rekey.keys_from(source, folder) if source else rekey.new_keys(folder)
        rekey.install(folder, keys)
    click.echo(f"{folder.name} has the new key, whose code is {pool_code(keys.authority)}.")
    if not source and (others := sorted(read_roster(folder).brokers.keys() - {folder.name})):
        click.echo(
            f"Copy {Layout(folder.path).pool_keys} to {' and '.join(others)}, run `tidepool broker rekey DIR "
            "--from COPY` there, and erase the copy."
        )
    click.echo(f"Once every broker has it, start them, and use the new {folder.path / ADMIN_FILE}.")


@click.group()
def site() -> None:
    """Run a site controller, which looks after a campus's hosts."""


@site.command("join")
@directory_argument
@token_argument
@_listen
@name_option
@_advertise
@service_option
def site_join(
    directory: Path, join_token: str, listen: str, name: str | None, advertise: str | None, service: bool
) -> None:
    """Make DIR a site controller's folder.

    TOKEN may be - for standard input.
    """
    join_node(Role.SITE, directory, join_token, name, node_settings(listen, advertise=advertise), service)


@site.command("run")
@directory_argument
def site_run(directory: Path) -> None:
    """Run the site controller in DIR until it is told to stop."""
    run_folder(Role.SITE, directory)
