"""What the commands that make and run a node have in common."""

import codecs
import socket
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeAlias

import click
from click.core import ParameterSource
from msgspec.structs import replace

from tidepool.cli.text import JOIN_TOKEN, printable
from tidepool.config.node_file import HostSettings, NodeFile
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.views import Role
from tidepool.net.addresses import checked_address, checked_listen_address
from tidepool.node.folder import Folder, Layout, writing_in
from tidepool.node.service import prepare_service, start_service, unit_name
from tidepool.node.tokens import JoinToken

Join: TypeAlias = Callable[[Path, JoinToken, str, NodeFile], Folder]


class _NodeFolder(click.Path):
    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        if JOIN_TOKEN.search(str(value)):
            self.fail("That is a join token. The folder comes first, and then the token.", param, ctx)
        return super().convert(value, param, ctx)


directory_argument = click.argument(
    "directory", metavar="DIR", type=_NodeFolder(file_okay=False, path_type=Path)
)
token_argument = click.argument("join_token", metavar="TOKEN")
name_option = click.option(
    "--name", help="Unique in the pool.  [default: this machine's name, and a server's role]"
)
campus_option = click.option("--campus", required=True, help="The campus that the machine is on.")
service_option = click.option(
    "--service", is_flag=True, help="Also run it under systemd, now and at every boot."
)


def token_text(given: str) -> str:
    if given != "-":
        return given
    content = sys.stdin.buffer.read(1 << 16)  # perhaps a file that was saved on Windows
    return content.decode("utf-16" if content.startswith(codecs.BOM_UTF16) else "utf-8-sig", "replace")


def join_node(
    role: Role,
    directory: Path,
    text: str,
    name: str | None,
    settings: NodeFile,
    service: bool,
    join: Join | None = None,
) -> Folder:
    from tidepool.client.deployment import join_pool

    given = JoinToken.decode(token_text(text))
    if given.role is not role:
        raise TidepoolError(
            Code.INVALID, f"That token is for a {given.role}. Get one from `tidepool token {role}`."
        )
    with making(role, directory, service):
        if Layout(directory).identity.exists() and Layout(directory).settings.exists():
            earlier = Folder.load(directory)
            name, settings = name or earlier.name, _amended(earlier.settings, settings)
        folder = (join or join_pool)(directory, given, name or default_name(role), settings)
        joined = folder.identity
        click.echo(printable(f"Joined as {role} {joined.name} in {joined.lab or joined.campus}."))
    return folder


def _amended(earlier: NodeFile, asked: NodeFile) -> NodeFile:
    """A repeated join changes only the settings that its flags name."""
    source_of = click.get_current_context().get_parameter_source

    def flagged(settings: NodeFile | HostSettings) -> dict[str, Any]:
        keys = (key for key in settings.__struct_fields__ if source_of(key) is ParameterSource.COMMANDLINE)
        return {key: getattr(settings, key) for key in keys}

    host = earlier.host
    if host and asked.host:
        changes = flagged(asked.host)
        if asked.host.always:  # it rules out the others, and they rule it out
            changes |= {"hours": (), "idle_command": None}
        elif asked.host.hours or asked.host.idle_command:
            changes["always"] = False
        host = replace(host, **changes)
    return replace(earlier, host=host, **flagged(asked))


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


def run_folder(role: Role, directory: Path) -> None:
    from tidepool.node.roles import entry_of
    from tidepool.node.running import run_node

    run_node(Folder.load(directory, role), entry_of(role))


def node_settings(listen: str, advertise: str | None = None, **tables: Any) -> NodeFile:
    return NodeFile(
        checked_listen_address(listen), checked_address(advertise) if advertise else None, **tables
    )


def default_name(role: Role) -> str:
    machine = socket.gethostname().partition(".")[0]
    return machine if role is Role.HOST else f"{machine}-{role}"
