"""Makes a job file from another scheduler's."""

import re
from pathlib import Path

from tidepool.client.convert import htcondor, slurm
from tidepool.client.convert.conversion import Conversion
from tidepool.config.reader import read_text
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.spec import KILL


def converted(path: Path) -> Conversion:
    conversion = Conversion(path, text := read_text(path))
    if re.search(r"^[ \t]*#SBATCH", text, re.MULTILINE):
        slurm.convert(conversion)
    elif re.search(r"^[ \t]*queue\b(?![ \t]*=)", text, re.IGNORECASE | re.MULTILINE):
        htcondor.convert(conversion)
    else:
        raise TidepoolError(Code.INVALID, f"{path} has no `queue` or #SBATCH line. Is it the right file?")
    conversion.settings["leftovers"] = KILL  # as both schedulers do
    # Neither refuses a job for want of a mail server.
    conversion.settings["notify_optional"] = bool(conversion.settings.get("notify"))
    return conversion
