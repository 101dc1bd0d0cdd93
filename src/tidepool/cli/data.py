"""`tidepool data` and `tidepool origins`."""

import click

from tidepool.cli.options import connect, json_option, user_option
from tidepool.cli.progress import progress_bar
from tidepool.cli.text import note, print_json, table, utc
from tidepool.model.data import POOL_PREFIX
from tidepool.model.units import format_size


@click.group()
def data() -> None:
    """Keep datasets in the pool, for your jobs or your group's."""


@data.command()
@click.argument("name")
@click.argument("source", metavar="PATH_OR_URL", type=click.Path())
@click.option("--group", metavar="G", help="Let this group's users read it too.")
@click.option("--campus", "--campuses", "campuses", multiple=True, help="Bind its readers to these campuses.")
@user_option
@json_option
def put(
    name: str, source: str, group: str | None, campuses: tuple[str, ...], user: str | None, as_json: bool
) -> None:
    """Keep a file, a folder or what an address holds. Jobs with `--data pool:NAME` see it at /data/NAME.

    It replaces any dataset of yours of that name, and keeps its campuses unless you name others.
    Jobs that were given the old one keep it.
    """
    named = [each.strip() for text in campuses for each in text.split(",")]
    with progress_bar("Storing") as progress:
        view = connect(user).data.put(name, source, group=group, campuses=named, progress=progress)
    print_json(view) if as_json else click.echo(POOL_PREFIX + view.name)


@data.command(name="list")
@user_option
@json_option
def list_datasets(user: str | None, as_json: bool) -> None:
    """List your datasets and your group's."""
    views = connect(user).data.list()
    if as_json:
        print_json(views)
    elif views:
        rows = (
            (
                each.name,
                "lost" if each.is_lost else format_size(each.bundle.size),
                each.owner,
                each.group,
                ",".join(each.campuses),
                utc(each.put_at),
                each.bundle.digest[:12],
            )
            for each in views
        )
        click.echo(table(("NAME", "SIZE", "OWNER", "GROUP", "CAMPUSES", "PUT", "HASH"), rows))
    else:
        note("There are no datasets. `tidepool data put` adds one.")


@data.command(name="remove")
@click.argument("name")
@user_option
def remove_dataset(name: str, user: str | None) -> None:
    """Stop keeping a dataset. Jobs that were given it keep it until they are removed."""
    note(f"Removed {connect(user).data.remove(name).name}.")


@click.group()
def origins() -> None:
    """Say which addresses the pool may fetch data from."""


@origins.command()
@click.argument("prefix")
def allow(prefix: str) -> None:
    """Let every user have the brokers fetch PREFIX, and all below it (administrators only).

    It starts with http://, https:// or s3://. The last is at the endpoint of your own AWS settings.
    """
    note(f"The pool may fetch from {connect().admin.allow_origin(prefix).prefix}")


@origins.command(name="list")
@json_option
def list_origins(as_json: bool) -> None:
    """List the allowed prefixes."""
    allowed = connect().origins()
    if as_json:
        print_json(allowed)
    elif allowed:
        click.echo("\n".join(f"{each.prefix}  {each.s3}".rstrip() for each in allowed))
    else:
        note("The pool may fetch from nowhere. An administrator can run `tidepool origins allow PREFIX`.")


@origins.command(name="remove")
@click.argument("prefix")
def remove_origin(prefix: str) -> None:
    """Stop fetching from PREFIX (administrators only). What was fetched stays."""
    connect().admin.remove_origin(prefix)
    note("Removed.")
