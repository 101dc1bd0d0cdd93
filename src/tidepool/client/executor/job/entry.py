"""The `__main__` of a job's archive. It must get as far as comparing versions in any Python 3."""

import os
import pickle
import sys
import threading
import zipfile
from importlib import import_module
from typing import Any

OUTCOMES = ".tidepool-outcomes"  # a line that names the job's Python, and then a pickled list
PACKAGE_AT_HOME, PACKAGE_IN_A_JOB = "tidepool.client", "_tidepool"  # a job may have its own `tidepool`
FOR_WORKERS = "_tidepool_worker"  # this file again, which a worker that `multiprocessing` spawns runs
EXIT_SECONDS = 2.0  # for threads that a call has left running
_RUNNER = PACKAGE_IN_A_JOB + ".executor.job.runner"


def python_version() -> str:
    """Bytecode, which is how a function travels, is the same only within one of these."""
    return sys.implementation.name + " " + ".".join(map(str, sys.version_info[:2]))


def _calls_in(program: str) -> Any:
    with zipfile.ZipFile(program) as archive:
        is_ours = archive.read("python").decode() == python_version()
        return pickle.loads(archive.read("calls")) if is_ours else []


def main() -> None:
    path, program = os.path.abspath(OUTCOMES), os.path.abspath(sys.argv[0])
    sys.path[:1] = [program, os.getcwd()]
    calls = _calls_in(program)
    outcomes = import_module(_RUNNER).run(calls) if calls else []
    with open(path, "wb") as file:
        file.write(python_version().encode() + b"\n")
        pickle.dump(list(map(tuple, outcomes)), file)
    sys.stdout.flush()
    deadline = threading.Timer(EXIT_SECONDS, os._exit, [0])
    deadline.daemon = True
    deadline.start()


if __name__ == "__main__":
    main()
elif __name__ == "__mp_main__":
    globals().update(import_module(_RUNNER).set_up_a_worker(_calls_in(os.path.dirname(__file__))))
