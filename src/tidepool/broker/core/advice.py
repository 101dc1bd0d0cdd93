"""What to tell the owner of a job that has run for long and saved nothing."""

import re
from pathlib import PurePosixPath

from tidepool.model.spec import VM, JobSpec

LONG_SECONDS = 300.0
_VM = 'runtime = "vm" saves any program unchanged'
_OWN_FILES = "If it writes restart files of its own, name them in `restart_files`"
# By a word of the command. The first that matches is given.
_WAYS = {
    r"gmx(_\w+)?": 'Give mdrun -cpi and -cpt, and add restart_files = ["*.cpt"]',
    r"lmp(_\w+)?": 'Use the commands restart and read_restart, and add restart_files = ["*.restart"]',
    r"python[\d.]*|.*\.py": f"{_OWN_FILES}. Or have it save its state and call tidepool.guest.safe_point()",
    r"R|Rscript|java|.*\.(jl|sh)": f"{_OWN_FILES}. Or have it save its state and read $TIDEPOOL_SAFE_POINT",
}


def way_to_save(spec: JobSpec, unsaved_seconds: float) -> str:
    """Nothing while it is early, or if the job has nothing to do to be saved."""
    if spec.runtime == VM or spec.snapshots:
        return ""
    if unsaved_seconds < min(LONG_SECONDS, 3 * (spec.checkpoint_every or LONG_SECONDS)):
        return ""
    if spec.restart_files:
        return "It has finished no set of `restart_files`. Check the globs, and have it write them more often"
    if spec.checkpoint_signal:
        return (
            f"On {spec.checkpoint_signal} it must save its state, and then offer a safe point or exit with 85"
        )
    words = [PurePosixPath(word).name for argument in spec.command[:20] for word in argument[:500].split()]
    fitting = (way for pattern, way in _WAYS.items() if any(re.fullmatch(pattern, word) for word in words))
    return f"{next(fitting, _OWN_FILES)}. Failing that, {_VM}"
