"""Where the job's directory is mounted. Process 1 is told by a variable, as its modules need it on import."""

import os

from tidepool.model.job_paths import SCRATCH, WORK

VARIABLE = "TIDEPOOL_WORK"  # which a job has too, if it has a `workdir`
MOUNTS_VARIABLE = "TIDEPOOL_MOUNTS"
LINK = "/run/tidepool-files/work"  # to the first mount, for engine/edits/inotify.h. The rest add a number.
FOLDER = os.environ.get(VARIABLE, WORK)
MOUNTS = (os.environ.get(MOUNTS_VARIABLE) or FOLDER).split("\n")
WRITABLE = (*sorted(MOUNTS, reverse=True), *SCRATCH)  # each before any that it lies in
