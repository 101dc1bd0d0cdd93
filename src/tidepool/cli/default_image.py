"""The image of jobs in virtual machines that name none."""

import tempfile
from pathlib import Path

from tidepool.cli.progress import progress_bar
from tidepool.cli.text import note
from tidepool.client import Client
from tidepool.image.build import build_image
from tidepool.image.layout import require_image
from tidepool.model.spec import VM, Bundle


def provide_default_image(client: Client) -> None:
    """Builds it on an administrator's first use, as in a local pool. Anyone else hears from the broker."""
    if client.default_image() or not client.me().admin:
        return
    if any(host.offer and VM in host.offer.runtimes for host in client.hosts()):
        note("This pool has no default image yet. Building one, which takes a minute or more.")
        with tempfile.TemporaryDirectory(prefix="tidepool-") as folder:
            build_image(Path(folder, "image"))
            make_default(client, Path(folder, "image"))


def make_default(client: Client, directory: Path) -> Bundle:
    require_image(directory)
    with progress_bar("Uploading") as progress:
        bundle = client.upload_folder(directory, progress=progress)
    client.admin.set_default_image(bundle)
    return bundle
