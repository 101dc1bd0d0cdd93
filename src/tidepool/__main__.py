"""Where the `tidepool` command starts. It does what an owner needs done before any library loads."""

import os
import stat
import sys
from contextlib import suppress

from tidepool.host import wish


def main() -> None:
    match sys.argv[1:]:
        case ["host", "reclaim", directory]:
            _reclaim_at_once(directory)
        case ["host", "run", *_]:
            # An agent trusts only its pool, but aiohttp would load the machine's authorities: 2 MiB of them.
            os.environ["SSL_CERT_FILE"] = os.devnull
    from tidepool import cli

    cli.main(prog_name="tidepool")


def _reclaim_at_once(directory: str) -> None:
    """Loading the command takes a tenth of a second. It then does this again, durably, and reports errors."""
    with suppress(OSError):
        if stat.S_ISFIFO(os.stat(os.path.join(directory, wish.DOORBELL)).st_mode):
            wish.reclaim(directory)


if __name__ == "__main__":
    main()
