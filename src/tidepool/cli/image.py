"""`tidepool image`: images for jobs' virtual machines, and for hosts."""

import re
import shlex
import time
from pathlib import Path
from typing import Any, get_args

import click
from msgspec.structs import replace

from tidepool.cli.access import lifetime
from tidepool.cli.default_image import make_default
from tidepool.cli.options import SIZE, Parsed, connect
from tidepool.cli.text import note, utc
from tidepool.config.node_file import HostSettings
from tidepool.config.reader import BadValue
from tidepool.image.build import DEFAULT_SUITE, build_image
from tidepool.image.host import LEAST_DISK, Format, HostImage, build_host_image, describe, put_token
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.limits import check_name
from tidepool.model.units import format_size
from tidepool.model.views import JoinGrant, Role
from tidepool.net.addresses import as_ip, split_address
from tidepool.node.folder import writing_in
from tidepool.node.machine import host_settings
from tidepool.node.tokens import JoinToken

_directory = click.argument("directory", metavar="DIR", type=click.Path(path_type=Path))
_packages = click.argument("packages", metavar="[PACKAGE]...", nargs=-1)
_suite = click.option("--suite", default=DEFAULT_SUITE, show_default=True, help="The Debian release.")
_mirror = click.option("--mirror", metavar="URL", help="A Debian archive.  [default: deb.debian.org]")
_campus = click.option("--campus", help="The campus of the lab that it joins.")
_lab = click.option("--lab", help="The lab that it joins.")
_expires = click.option(
    "--expires",
    type=Parsed("duration", lifetime),
    default="30d",
    show_default=True,
    help="Of its join token.",
)
_flags = click.option("--flags", metavar="TEXT", help="More flags for `host join`, such as '--label gcc'.")
_NOT_IN_AN_IMAGE = ("hours", "idle_command", "name", "advertise", "replace")


@click.group()
def image() -> None:
    """Build images for jobs' virtual machines, and for hosts."""


@image.command()
@_directory
@_packages
@_suite
@_mirror
def build(directory: Path, packages: tuple[str, ...], suite: str, mirror: str | None) -> None:
    """Make DIR an image of Debian with Python, xz and the PACKAGEs.

    Needs the packages mmdebstrap, squashfs-tools-ng, uidmap and debian-archive-keyring, but not root.
    """
    note("Building the image, which takes a minute or more.")
    build_image(directory, packages, suite, mirror)
    size = sum(file.stat().st_size for file in directory.iterdir())
    quoted = shlex.quote(str(directory))
    note(f"Built {format_size(size)}. Use it with: tidepool submit --runtime vm --image {quoted}")


@image.command()
@_directory
@_packages
@click.option("--format", "kind", required=True, type=click.Choice(get_args(Format)), help="How it boots.")
@_campus
@_lab
@_expires
@_flags
@click.option("--disk", type=SIZE, default="100GB", show_default=True, help="To which a guest's may grow.")
@click.option(
    "--package",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="Tidepool's .deb.  [default: built from this checkout]",
)
@_suite
@_mirror
def host(
    directory: Path,
    kind: Format,
    campus: str | None,
    lab: str | None,
    expires: float,
    flags: str | None,
    **system: Any,
) -> None:
    """Make DIR a Debian that lends itself: a guest for QEMU or Hyper-V, or one that boots from the network.

    Needs what `image build` needs, and for a guest qemu-utils and fdisk. A lab needs an administrator.
    """
    wanted = _checked(HostImage(kind, campus or "", lab or "", flags or ""))
    if system["disk"] < LEAST_DISK:
        raise click.BadParameter(f"Give at least {format_size(LEAST_DISK)}.", param_hint="--disk")
    if wanted.lab and not connect().me().admin:  # before the long part
        raise TidepoolError(Code.FORBIDDEN, "Only an administrator can put a lab's token into an image.")
    note("Building the image, which takes a few minutes.")
    with writing_in(directory):
        build_host_image(directory, wanted, **system)
    if wanted.lab:
        _give_token(directory, wanted, expires)
    else:
        note(f"Give it a lab with: tidepool image renew {shlex.quote(str(directory))} --campus C --lab L")


@image.command()
@_directory
@_campus
@_lab
@_expires
@_flags
def renew(directory: Path, expires: float, **changes: str | None) -> None:
    """Put a new join token into the host's image in DIR. The last one lasts until it expires."""
    given = {key: value for key, value in changes.items() if value is not None}
    wanted = _checked(replace(describe(directory), **given))
    if not wanted.lab:
        raise click.UsageError("That image has no lab yet. Give --campus and --lab.")
    _give_token(directory, wanted, expires)


def _checked(wanted: HostImage) -> HostImage:
    """A mistake would otherwise show only on a machine that nobody can log in to."""
    from tidepool.cli.owner import host_join

    if bool(wanted.campus) != bool(wanted.lab):
        raise click.UsageError("Give both --campus and --lab.")
    for what in ("campus", "lab") if wanted.lab else ():
        check_name(what, getattr(wanted, what))
    if not re.fullmatch(r"[\w.:=/ -]{0,2000}", wanted.flags, re.ASCII):
        raise click.BadParameter("Use no quotes or other special characters.", param_hint="--flags")
    given = host_join.make_context("host join", ["DIR", "TOKEN", *wanted.flags.split()]).params
    for name in (name for name in _NOT_IN_AN_IMAGE if given[name]):
        flag = f"--{name.replace('_', '-')}"
        raise click.BadParameter(f"{flag} is not for an image.", param_hint="--flags")
    lent = {key: value for key, value in given.items() if key in HostSettings.__struct_fields__}
    try:
        host_settings(Path(), **lent)
    except BadValue as error:
        raise click.BadParameter(str(error), param_hint="--flags") from None
    return wanted


def _give_token(directory: Path, wanted: HostImage, expires: float) -> None:
    grant = JoinGrant(Role.HOST, wanted.campus, wanted.lab)
    token = connect().admin.add_join_token(grant, expires_in=expires)
    with writing_in(directory):
        put_token(directory, wanted, token)
    addresses = (split_address(each)[0] for each in JoinToken.decode(token).brokers)
    if all(host == "localhost" or ((ip := as_ip(host)) and ip.is_loopback) for host in addresses):
        note("This pool's brokers have only loopback addresses, which no other machine or guest can reach.")
    note(f"Machines that start from it can join {wanted.lab} until {utc(time.time() + expires)}.")


@image.command()
@click.argument("directory", metavar="[DIR]", required=False, type=click.Path(path_type=Path))
def default(directory: Path | None) -> None:
    """Print the hash of the pool's default image, or make DIR the default (administrators only)."""
    client = connect()
    current = make_default(client, directory) if directory else client.default_image()
    if current is None:
        raise TidepoolError(Code.NOT_FOUND, "This pool has no default image.")
    click.echo(current.digest)
