"""A Python job's side of checkpointing. Outside a sandbox these do nothing, so the job runs anywhere.

This file is copied into every sandbox, so it imports only the standard library, and keeps to Python 3.6.
"""

import os
import sys
from contextlib import suppress
from pathlib import Path

TYPE_CHECKING = False  # `typing` is slow to import
if TYPE_CHECKING:
    from collections.abc import Callable

_DUE, _WORK = "/run/tidepool/due", os.environ.get("TIDEPOOL_WORK", "/work")


def due() -> bool:
    """Whether a job with `checkpoint = "exit"` should now write its state and exit with 85."""
    return os.path.exists(os.environ.get("TIDEPOOL_DUE", _DUE))


def resumed_from() -> int:
    """The number of the saved checkpoint from which the command was started, 0 at first."""
    return int(os.environ.get("TIDEPOOL_CHECKPOINT", "0"))


def safe_point() -> None:
    """Flushes stdout and stderr. No save depends on it, but programs written for 0.5 call it."""
    for stream in (sys.stdout, sys.stderr):
        with suppress(ValueError):  # it is closed
            getattr(stream, "flush", int)()


def save_in_background(write: "Callable[[Path], object]", *, despite_threads: bool = False) -> bool:
    """If a checkpoint is due, moves what `write(folder)` writes into /work, and returns True.

    If `write` fails, /work is as before, and the job goes on.
    """
    if not due():
        return False
    import tempfile
    import traceback

    with tempfile.TemporaryDirectory(prefix=".tidepool-", dir=_WORK) as folder:  # `write` may need it empty
        try:
            write(Path(folder))
        except Exception:
            traceback.print_exc()
            return False
        _move_into(Path(folder), Path(_WORK), folder)
    safe_point()
    return True


def _move_into(source: Path, target: Path, top: str) -> None:
    for path in list(source.iterdir()):
        place = target / path.name
        if path.is_symlink():
            leads_to = os.readlink(str(path)).replace(top, _WORK)
            path.unlink()
            path.symlink_to(leads_to)
        elif path.is_dir():
            place.mkdir(exist_ok=True)
            _move_into(path, place, top)
            continue
        path.replace(place)
