"""`tidepool container`."""

import click

from tidepool.cli.options import connect
from tidepool.cli.progress import progress_bar
from tidepool.model.spec import NO_CONTAINER


@click.group()
def container() -> None:
    """Show or set the container of jobs that name none."""


@container.command()
@click.argument("image", required=False)
def default(image: str | None) -> None:
    """Print the hash of the pool's default container, or make IMAGE the default (administrators only).

    With `none`, new jobs see their host's software again.
    """
    client = connect()
    if image == NO_CONTAINER:
        client.admin.set_default_container(None)
    elif image is not None:
        with progress_bar("Uploading") as progress:
            client.admin.set_default_container(client.upload_container(image, progress=progress))
    current = client.default_container()
    click.echo(current.digest if current else NO_CONTAINER)
