"""Tries a sandbox, and exits with the fix if this machine cannot run jobs."""

import asyncio
import sys
import tempfile
from pathlib import Path

from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.model.errors import TidepoolError

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        try:
            asyncio.run(ProcessRuntime().probe(Path(folder)))
        except TidepoolError as error:
            sys.exit(error.message)
