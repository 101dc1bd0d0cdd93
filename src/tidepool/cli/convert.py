"""`tidepool convert`."""

from pathlib import Path

import click

from tidepool.cli.text import note, printable
from tidepool.client.convert import converted


@click.command()
@click.argument("file", type=click.Path(path_type=Path))
def convert(file: Path) -> None:
    """Print the job file for an HTCondor submit file or an sbatch script.

    Save it in the same folder. Each line that could not be carried over is named there, and on stderr.
    """
    conversion = converted(file)
    click.echo(conversion.as_toml().encode(), nl=False)
    for remark in conversion.remarks():
        note(printable(f"Warning: {file}, {remark}"))
