"""Where the `tidepool` command starts. It does what an owner needs done before any library loads."""

import gc
import os
import stat
import sys
from contextlib import suppress


def main() -> None:
    match sys.argv[1:]:
        case ["host", "reclaim", directory]:
            _reclaim_at_once(directory)
        case ["host", "run", directory] if os.path.isdir(directory):
            _run_agent(directory)
            return
    gc.disable()  # loading makes no garbage; `cli.main` turns it on again
    from tidepool import cli

    cli.main(prog_name="tidepool")


def _run_agent(directory: str) -> None:
    """Spares the owner 2 MiB of other commands, and 2 MiB of public authorities, which aiohttp would load."""
    os.environ["SSL_CERT_FILE"] = os.devnull
    from tidepool.drivers.sandbox.guards import signal_watch

    signal_watch.load_and_give_up_rights()
    from pathlib import Path

    from tidepool.host import server
    from tidepool.model.errors import TidepoolError
    from tidepool.model.views import Role
    from tidepool.node.folder import Folder
    from tidepool.node.running import run_node

    try:
        run_node(Folder.load(Path(directory), Role.HOST), server.run)
    except TidepoolError as error:
        sys.exit(f"Error: {error.message}")


def _reclaim_at_once(directory: str) -> None:
    """Loading the command takes a tenth of a second. It then does this again, durably, and reports errors."""
    from tidepool.host.lending import wish

    with suppress(OSError):
        if stat.S_ISFIFO(os.stat(os.path.join(directory, wish.DOORBELL)).st_mode):
            wish.reclaim(directory)


if __name__ == "__main__":
    main()
