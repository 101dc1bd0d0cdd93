"""What to tell the owner of a job that has run for long and saved nothing."""

from tidepool.model.spec import JobSpec

LONG_SECONDS = 300.0
FILES_MEANS_SNAPSHOTS = (
    'Its safe points no longer save it, as checkpoint = "files" now means snapshots. '
    'With "exit", it is saved whenever it writes its state and exits with 85.'
)


def way_to_save(spec: JobSpec, unsaved_seconds: float) -> str:
    """Nothing while it is early, or if the job has nothing to do to be saved."""
    if not spec.saves_at_exit:
        return ""
    if unsaved_seconds < min(LONG_SECONDS, 3 * (spec.checkpoint_every or LONG_SECONDS)):
        return ""
    return (
        "Have it write its state and exit with 85 when the path in TIDEPOOL_DUE exists. "
        'Or leave out checkpoint = "exit", and it is saved unchanged'
    )
