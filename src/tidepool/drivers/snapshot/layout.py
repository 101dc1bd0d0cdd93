"""The names that the agent and a snapshot sandbox's process 1 share. Saved snapshots depend on them."""

from tidepool.model.job_paths import SCRATCH_FOLDERS, SNAPSHOT_IMAGE, WORK

FOLDERS = {"work": WORK, **SCRATCH_FOLDERS}  # of the state, as seen inside
IMAGE = SNAPSHOT_IMAGE  # has CRIU's files and our records. It is empty while there are no processes.
RECORDS, HOST_NAME = "records.json", "host-name"  # in that
CALLS = "calls"  # in the image: the threads that the engine has parked
OPENS = {2: 0, 85: 0, 257: 1, 437: 1}  # the calls that open a file, each with its path's place
REHEARSAL = "rehearsal"  # in the image of a rehearsal alone, for engine/edits/rehearsals.h
REAPER, REAPER_PID = "/run/tidepool-files/reaper", 299  # lower pids are ours, and higher ones the job's
IDENTITIES = "identities"  # in the image. Each snapshot changes the last one's in place.
SHIM, IDENTITY_FOLDER = "/run/tidepool-files/shim", "/run/tidepool-identity"
DIVERTER = "/run/tidepool-files/diverter"

# Process 1 opens these mounts and then detaches them, so that the job has no path to them.
HIDDEN = "/run/tidepool-host"
HIDDEN_IMAGE, HIDDEN_ENGINE, HIDDEN_SCRATCH = (f"{HIDDEN}/{name}" for name in (IMAGE, "criu", "scratch"))
SHARED_FILES = "shared-files"  # in the image: the mapped files that others on the host may lock too
LOW_SHIM = "low-shim"  # in the image, if the job has the shim in its second place
LEFT_ATTRIBUTES = "extended-attributes"  # all that the image has, if 0.5 saved it at an exit with 85
