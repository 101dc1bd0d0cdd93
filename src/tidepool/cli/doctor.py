"""`tidepool doctor`."""

import sys
from pathlib import Path

import click

from tidepool.cli.text import printable
from tidepool.node.folder import Folder


@click.command()
@click.argument(
    "directory", metavar="[DIR]", required=False, type=click.Path(file_okay=False, path_type=Path)
)
def doctor(directory: Path | None) -> None:
    """Name what is wrong with this machine or the node in DIR, and the fix.

    Run it as the node's user. Without DIR, and with an administrator's client file, it also names the jobs
    that few hosts can resume. Exits 1 if anything is wrong.
    """
    import uvloop

    from tidepool.local.doctor import examine_machine, examine_node
    from tidepool.local.doctor_of_pools import examine_pool

    async def report() -> bool:
        all_well = True
        exams = [examine_node(Folder.load(directory))] if directory else [examine_machine(), examine_pool()]
        for exam in exams:
            async for finding in exam:
                verdict = "WARN" if finding.is_warning else "ok" if finding.is_well else "WRONG"
                heading = f"{verdict:<7}{finding.subject:<13}"
                click.echo(heading + f"\n{' ' * len(heading)}".join(map(printable, finding.text.split("\n"))))
                all_well &= finding.is_well
        return all_well

    sys.exit(0 if uvloop.run(report()) else 1)
