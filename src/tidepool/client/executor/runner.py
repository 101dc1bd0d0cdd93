"""The program of a job: makes the calls in the zip archive that it is in, and writes their outcomes.

It must get as far as comparing versions in any Python 3, so it imports little and quotes its annotations.
"""

import os
import pickle
import sys
import threading
import time
import traceback
import zipfile
from multiprocessing.reduction import ForkingPickler
from types import FunctionType

OUTCOMES = ".tidepool-outcomes"  # a line that names the job's Python, and then a pickled list
EXIT_SECONDS = 2.0  # for threads that a call has left running


def python_version() -> str:
    """Bytecode, which is how a function travels, is the same only within one of these."""
    return sys.implementation.name + " " + ".".join(map(str, sys.version_info[:2]))


def outcome_of(function: bytes, arguments: bytes) -> "tuple[bytes, str, float]":
    """The pickled result or exception, the traceback if it is an exception, and the seconds that it took."""
    import cloudpickle

    began = time.monotonic()
    try:
        call, (args, kwargs) = pickle.loads(function), pickle.loads(arguments)
        began = time.monotonic()  # imports are paid once for a whole batch
        return cloudpickle.dumps(call(*args, **kwargs)), "", time.monotonic() - began
    except BaseException as error:
        below = error.__traceback__.tb_next if error.__traceback__ else None
        text = "".join(traceback.format_exception(type(error), error, below))
        try:
            pickled = cloudpickle.dumps(error)
        except Exception:
            pickled = b""
        return pickled, text, time.monotonic() - began


def _by_value_if_needed(_: object, value: object) -> object:
    """Lets a call pass the user's functions, which no file here defines, to `multiprocessing`."""
    import cloudpickle

    try:
        if type(value) is FunctionType or isinstance(value, type):
            pickle.dumps(value)
    except (pickle.PicklingError, AttributeError):
        return pickle.loads, (cloudpickle.dumps(value),)
    return NotImplemented


def main() -> None:
    path, outcomes = os.path.abspath(OUTCOMES), []
    sys.path[:1] = [os.path.abspath(sys.argv[0]), os.getcwd()]
    ForkingPickler.reducer_override = _by_value_if_needed  # type: ignore[assignment]
    with zipfile.ZipFile(sys.argv[0]) as archive:
        if archive.read("python").decode() == python_version():
            outcomes = [outcome_of(*call) for call in pickle.loads(archive.read("calls"))]
    with open(path, "wb") as file:
        file.write(python_version().encode() + b"\n")
        pickle.dump(outcomes, file)
    sys.stdout.flush()
    deadline = threading.Timer(EXIT_SECONDS, os._exit, [0])
    deadline.daemon = True
    deadline.start()


if __name__ == "__main__":
    main()
