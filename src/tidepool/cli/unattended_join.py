"""`host join --unattended`, for machines that are filled from one disk image, again and again."""

from pathlib import Path

import click

from tidepool.client.deployment import join_pool
from tidepool.config.node_file import NodeFile
from tidepool.durable import write_file
from tidepool.host.lending.leaving import leave
from tidepool.model.errors import Subcode, TidepoolError
from tidepool.model.hardware import Hardware
from tidepool.model.views import Role
from tidepool.node import service
from tidepool.node.checked_file import read_checked, write_checked
from tidepool.node.create import make_keys_folder
from tidepool.node.folder import Folder, Layout, writing_in
from tidepool.node.hardware import tag_of, this_machine
from tidepool.node.tokens import JoinToken

_NAME_CHARACTERS = 63


def has_joined_here(directory: Path) -> bool:
    """Deletes a folder that came in another machine's image. It asks nothing of the pool."""
    layout, hardware = Layout(directory), this_machine()
    with writing_in(directory):
        try:
            is_foreign = not read_checked(layout.hardware, Hardware).is_same_as(hardware)
        except (FileNotFoundError, ValueError):  # it is new, or 0.4.0 joined it
            is_foreign = False
            if layout.keys.exists():
                write_checked(layout.hardware, hardware, 0o644)
        if is_foreign:
            click.echo(f"{directory} was made on another machine, so this one starts afresh.")
            service.remove_service(Role.HOST, directory)
            leave(directory, to_join_again=True)
    service.tell_systemd_ready()
    return layout.identity.exists() and not layout.joining.exists()


def begin(directory: Path) -> None:
    """Until `finish`, each boot tries again."""
    write_file(Layout(directory).joining, b"")


def finish(directory: Path) -> None:
    """Also after a join by hand, whose machine may become a lab's master all the same."""
    write_checked(Layout(directory).hardware, this_machine(), 0o644)
    Layout(directory).joining.unlink(missing_ok=True)


def join(directory: Path, token: JoinToken, name: str, settings: NodeFile) -> Folder:
    """If another machine has the name, as clones of one image often do, this one's gets a tag."""
    hardware = this_machine()
    make_keys_folder(directory)
    write_checked(Layout(directory).hardware, hardware, 0o644)
    begin(directory)
    tags = (tag_of(hardware), tag_of(hardware, 16))  # two machines can have the same short one
    *names, last = name, *(f"{name[: _NAME_CHARACTERS - len(tag) - 1]}-{tag}" for tag in tags)
    for each in names:
        try:
            return join_pool(directory, token, each, settings, replace=True, hardware=hardware)
        except TidepoolError as error:
            if error.subcode != Subcode.NAME_TAKEN:
                raise
    return join_pool(directory, token, last, settings, replace=True, hardware=hardware)
