"""Where the job's directory is mounted. Process 1 is told by a variable, as its modules need it on import."""

import os

from tidepool.model.job_paths import SCRATCH, WORK

VARIABLE = "TIDEPOOL_WORK"  # which a job has too, if it has a `workdir`
LINK = "/run/tidepool-files/work"  # to that, for the agent and for engine/edits/inotify.h
FOLDER = os.environ.get(VARIABLE, WORK)
WRITABLE = (FOLDER, *SCRATCH)  # it is first, as it may lie within another
