"""`tidepool image`: guest images for virtual machines."""

import shlex
import tempfile
from pathlib import Path

import click

from tidepool.cli.options import connect
from tidepool.cli.progress import progress_bar
from tidepool.cli.text import note
from tidepool.client import Client
from tidepool.image.build import DEFAULT_SUITE, build_image
from tidepool.image.layout import require_image
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import VM, Bundle
from tidepool.model.units import format_size


@click.group()
def image() -> None:
    """Build guest images for virtual machines."""


@image.command()
@click.argument("directory", metavar="DIR", type=click.Path(path_type=Path))
@click.argument("packages", metavar="[PACKAGE]...", nargs=-1)
@click.option("--suite", default=DEFAULT_SUITE, show_default=True, help="The Debian release.")
@click.option("--mirror", metavar="URL", help="A Debian archive.  [default: deb.debian.org]")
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
@click.argument("directory", metavar="[DIR]", required=False, type=click.Path(path_type=Path))
def default(directory: Path | None) -> None:
    """Print the hash of the pool's default image, or make DIR the default (administrators only)."""
    client = connect()
    current = _make_default(client, directory) if directory else client.default_image()
    if current is None:
        raise TidepoolError(Code.NOT_FOUND, "This pool has no default image.")
    click.echo(current.digest)


def provide_default_image(client: Client) -> None:
    """Builds it on an administrator's first use, as in a local pool. Anyone else hears from the broker."""
    if client.default_image() or not client.me().admin:
        return
    if any(host.offer and VM in host.offer.runtimes for host in client.hosts()):
        note("This pool has no default image yet. Building one, which takes a minute or more.")
        with tempfile.TemporaryDirectory(prefix="tidepool-") as folder:
            build_image(Path(folder, "image"))
            _make_default(client, Path(folder, "image"))


def _make_default(client: Client, directory: Path) -> Bundle:
    require_image(directory)
    with progress_bar("Uploading") as progress:
        bundle = client.upload_folder(directory, progress=progress)
    client.admin.set_default_image(bundle)
    return bundle
