"""`host status` and `host leave`. docs/owners.md describes them."""

from pathlib import Path

import click

from tidepool.cli.text import fields, printable
from tidepool.config.node_file import HostSettings
from tidepool.model.units import counted, format_rate, format_size
from tidepool.model.views import Role
from tidepool.node.folder import Folder, writing_in

_directory = click.argument("directory", metavar="DIR", type=click.Path(file_okay=False, path_type=Path))


@click.command("status")
@_directory
def host_status(directory: Path) -> None:
    """Show what is lent, and why or why not."""
    from tidepool.host import owner, status

    folder = Folder.load(directory, Role.HOST)
    lent = folder.host
    with writing_in(directory):
        now = status.ask(folder.path)
    rows = [("Host", f"{folder.name} (lab {folder.identity.lab}, campus {folder.identity.campus})")]
    if now is None:
        reclaimed = "" if owner.is_lending(folder.path) else ", and its owner has reclaimed it"
        rows.append(("Lent", f"no: its agent is not running{reclaimed}"))
    else:
        why = "it is set to be lent always" if lent.always else "it is idle"
        rows += [
            ("Lent", f"no: {now.reason}" if now.reason else f"yes: {why}"),
            ("Pool", "in touch" if now.in_touch else "out of touch"),
            ("Jobs", f"{now.jobs} of at most {lent.slots}"),
            ("Copies", format_size(now.copy_bytes)),
            ("Written", f"{format_size(now.written)} in the last 24 hours"),
        ]
    in_use = "serves the copies that it has" if lent.serve_in_use else "leaves the pool, and serves nothing"
    click.echo(fields([*rows, ("Limits", _limits(lent)), ("When", when_lent(lent)), ("Otherwise", in_use)]))


@click.command("leave")
@_directory
@click.option("--yes", is_flag=True, help="Do not ask first.")
def host_leave(directory: Path, yes: bool) -> None:
    """Delete the host's folder, with its keys and copies, and its service. Stop any other agent first."""
    from tidepool.host.leaving import leave
    from tidepool.node import service

    folder = Folder.load(directory, Role.HOST)
    if not yes:
        click.confirm(
            f"Delete host {folder.name}, with the checkpoints that it keeps for others?", abort=True
        )
    had_service = service.remove_service(Role.HOST, folder.path)
    with writing_in(directory):
        left = leave(folder)
    if had_service:
        click.echo(
            f"Unless another node runs here, finish with: userdel {service.USER}; rmdir {service.HOME}"
        )
    for path in left:
        click.echo(printable(f"Kept {path}, which the agent did not make."))
    click.echo(f"Left. An administrator can strike it off with: tidepool revoke {folder.name}")


def _limits(lent: HostSettings) -> str:
    limits = [
        counted(lent.cores, "core"),
        f"{format_size(lent.memory)} of memory",
        f"{format_size(lent.disk)} of disk",
    ]
    if lent.network_rate:
        limits.append(f"{format_rate(lent.network_rate)} each way")
    if lent.daily_writes:
        limits.append(f"{format_size(lent.daily_writes)} written a day")
    return ", ".join(limits)


def when_lent(settings: HostSettings) -> str:
    if settings.always:
        return "always"
    hours = f", within {' and '.join(settings.hours)}" if settings.hours else ""
    return f"while it is idle and not on battery{hours}"
