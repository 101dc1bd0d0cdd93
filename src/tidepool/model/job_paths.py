"""The paths that every job sees, on any host, and what else its sandbox and the agent must agree on."""

WORK = "/work"
OWN_SOFTWARE = "/software"
OWN_VARIABLES = "TIDEPOOL_OWN_VARIABLES"  # names those of the job's `env`, which `ACTIVATE` must leave
ACTIVATE = (
    "conda-meta/activate"  # in software that `activates`: it sets variables, and executes its arguments
)
DATA = "/data"
TMP, VAR_TMP, SHARED_MEMORY = SCRATCH = "/tmp", "/var/tmp", "/dev/shm"
SCRATCH_FOLDERS = {"tmp": TMP, "var-tmp": VAR_TMP, "shm": SHARED_MEMORY}  # by their names on the host
WIRE = "tidepool-wire"  # the source of each mount that stands for something which was not sent
SNAPSHOT_IMAGE = "image"  # the folder of a snapshot's state that the host writes, and the job never sees
SOFTWARE = ("/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/etc/alternatives", "/etc/ld.so.cache")
# Programs written for 0.5 offer safe points by these, and are answered at once.
OFFER_PATH = "safe-point"  # an empty file in the control folder
OFFER_DESCRIPTOR = 7  # scripts use it least: 3 to 5 are their first choices, and 8 and 9 hold their locks
BACKGROUND_PATH = "background"  # an empty file in the control folder, which jobs written for 0.4.0 read
LONGEST_STRAGGLER_SECONDS = 2.0  # for which process 1 may hold an exit back, on a host that sees no signals
