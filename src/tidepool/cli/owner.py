"""`tidepool host`: all that a machine's owner does. docs/owners.md describes it."""

import pwd
from functools import partial
from pathlib import Path
from typing import Any

import click

from tidepool.cli.nodes import (
    directory_argument,
    join_node,
    making,
    name_option,
    node_settings,
    run_folder,
    service_option,
    token_argument,
)
from tidepool.cli.options import SIZE, Parsed
from tidepool.cli.text import fields, printable
from tidepool.config.node_file import HostSettings
from tidepool.config.reader import BadValue
from tidepool.config.timetable import checked_period
from tidepool.model.flavours import Vms
from tidepool.model.units import counted, format_rate, format_size, parse_rate
from tidepool.model.views import Role
from tidepool.node.folder import Folder, writing_in
from tidepool.node.machine import host_settings
from tidepool.node.service import USER, is_the_services


@click.group()
def host() -> None:
    """Lend a machine to the pool, and take it back."""


@host.command("join")
@directory_argument
@token_argument
@name_option
@click.option(
    "--listen", default="0.0.0.0:7720", show_default=True, metavar="IP:PORT", help="For other hosts."
)
@click.option("--advertise", metavar="HOST:PORT", help="Where they dial it, if not at its own address.")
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
@click.option("--idle-command", metavar="COMMAND", help="Lend it only while that shell command exits with 0.")
@click.option(
    "--on-reclaim",
    type=click.Choice(["save", "kill"]),
    default="save",
    help="When it is taken back, its jobs stop at once. Whether they are then saved.  [default: save]",
)
@click.option(
    "--serve-in-use/--no-serve-in-use",
    default=True,
    help="Whether it serves its copies while it is not lent.  [default: it does]",
)
@click.option(
    "--stay-awake/--no-stay-awake",
    default=True,
    help="Whether it keeps from suspending while it is lent and has jobs or copies.  [default: it does]",
)
@click.option(
    "--network-rate",
    type=Parsed("rate", parse_rate),
    help="The most that it sends, and receives, as in 100Mbit.  [default: no limit]",
)
@click.option(
    "--daily-writes", type=SIZE, help="The most that it writes to disk in a day.  [default: no limit]"
)
@click.option("--replace", is_flag=True, help="Take the name from a host of this lab that is not running.")
@click.option(
    "--unattended",
    is_flag=True,
    help="For every boot of an image: join once on each machine, and replace only that same machine.",
)
@service_option
def host_join(
    directory: Path,
    join_token: str,
    name: str | None,
    listen: str,
    advertise: str | None,
    replace: bool,
    unattended: bool,
    service: bool,
    **lent: Any,
) -> None:
    """Make DIR a host's folder.

    TOKEN may be - for standard input. What is lent can be changed later in DIR/node.toml.
    A repeated join changes only what its flags name.
    """
    from tidepool.cli import unattended_join
    from tidepool.client.deployment import join_pool
    from tidepool.node.hardware import this_machine

    if lent["always"] and lent["hours"]:
        raise click.UsageError("Give only one of --always and --hours.")
    if replace and unattended:
        raise click.UsageError("Give only one of --replace and --unattended.")
    if unattended and unattended_join.has_joined_here(directory):
        click.echo(f"It has joined already, as {Folder.load(directory).name}.")
        if service and not is_the_services(directory):  # its disk has outlived the system's
            with making(Role.HOST, directory, service):
                unattended_join.begin(directory)
            unattended_join.finish(directory)
        return
    hardware = None if replace else this_machine()  # with none, the pool takes the person's word
    join = unattended_join.join if unattended else partial(join_pool, replace=replace, hardware=hardware)
    try:
        settings = host_settings(directory, **lent)
    except BadValue as error:
        raise click.UsageError(str(error)) from None
    asked = node_settings(listen, advertise, host=settings)
    settings = join_node(Role.HOST, directory, join_token, name, asked, service, join).host
    if service or unattended:
        unattended_join.finish(directory)
    click.echo(
        f"It lends slots: {settings.slots}, cores: {settings.cores}, "
        f"memory: {format_size(settings.memory)}, disk: {format_size(settings.disk)}."
    )
    click.echo(f"It is lent {_when_lent(settings)}.")


@host.command("run")
@directory_argument
def host_run(directory: Path) -> None:
    """Run the host's agent in DIR until it is told to stop."""
    run_folder(Role.HOST, directory)


@host.command("hide-jobs", hidden=True)
def host_hide_jobs() -> None:
    """For tidepool-privacy.service."""
    from tidepool.host import privacy

    try:
        privacy.hide(pwd.getpwnam(USER).pw_uid)
    except (OSError, KeyError) as error:
        raise click.ClickException(f"Cannot hide jobs: {error}. It takes root, and BPF with BTF.") from None


@host.command("watch-disks", hidden=True)
def host_watch_disks() -> None:
    """For tidepool-host.service."""
    from tidepool.drivers.sandbox.guards import failed_requests

    try:
        failed_requests.pin()
    except OSError as error:
        raise click.ClickException(f"Cannot watch the disks: {error}. It takes root, and BPF.") from None


@host.command("reclaim")
@directory_argument
def host_reclaim(directory: Path) -> None:
    """Take the machine back: its jobs stop at once and go elsewhere, until `lend`."""
    from tidepool.host.lending import owner

    with writing_in(directory):
        is_running = owner.reclaim(Folder.load(directory, Role.HOST).path)
    click.echo(
        "Reclaimed." if is_running else "Reclaimed. The agent is not running, and will see it at start."
    )


@host.command("lend")
@directory_argument
def host_lend(directory: Path) -> None:
    """Undo `reclaim`: the machine takes jobs again whenever it is idle."""
    from tidepool.host.lending import owner

    with writing_in(directory):
        is_running = owner.lend(Folder.load(directory, Role.HOST).path)
    click.echo("Lent." if is_running else f"Lent. Start the agent with: tidepool host run {directory}")


@host.command("status")
@directory_argument
def host_status(directory: Path) -> None:
    """Show what is lent, and why or why not."""
    from tidepool.host.lending import owner, status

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
        saving = f" ({now.vacating} stopped, and being saved)" if now.vacating else ""
        rows += [
            ("Lent", f"no: {now.reason}" if now.reason else f"yes: {why}"),
            ("Pool", "in touch" if now.in_touch else "out of touch"),
            ("Jobs", f"{now.jobs}{saving} of at most {lent.slots}"),
            ("Copies", format_size(now.copy_bytes)),
            ("Written", f"{format_size(now.written)} in the last 24 hours"),
        ]
    in_use = "serves the copies that it has" if lent.serve_in_use else "leaves the pool, and serves nothing"
    saves = lent.on_reclaim == "save" and lent.serve_in_use
    otherwise = f"{'stops its jobs and saves them' if saves else 'kills its jobs'}; {in_use}"
    rows += [("Limits", _limits(lent)), ("When", _when_lent(lent)), ("Otherwise", otherwise)]
    click.echo(fields(rows))


@host.command("leave")
@directory_argument
@click.option("--yes", is_flag=True, help="Do not ask first.")
def host_leave(directory: Path, yes: bool) -> None:
    """Delete the host's folder, with its keys and copies, and its service. Stop any other agent first."""
    from tidepool.host.lending.leaving import leave
    from tidepool.node import service

    folder = Folder.load(directory, Role.HOST)
    if not yes:
        click.confirm(
            f"Delete host {folder.name}, with the checkpoints that it keeps for others?", abort=True
        )
    had_service = service.remove_service(Role.HOST, folder.path)
    if had_service:
        service.stop_joining()
    with writing_in(directory):
        left = leave(folder.path)
    if had_service:
        rest = (
            "apt purge tidepool" if service.is_packaged() else f"userdel {service.USER}; rmdir {service.HOME}"
        )
        click.echo(f"Unless another node runs here, finish with: {rest}")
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


def _when_lent(settings: HostSettings) -> str:
    if settings.always:
        return "always"
    hours = f", within {' and '.join(settings.hours)}" if settings.hours else ""
    command = f", if `{settings.idle_command}` agrees" if settings.idle_command else ""
    return printable(f"while it is idle and not on battery{hours}{command}")
