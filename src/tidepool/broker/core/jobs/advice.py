"""What to tell the owner of a job that has run for long and saved nothing."""

from tidepool.model.spec import VM, JobSpec

LONG_SECONDS = 300.0


def way_to_save(spec: JobSpec, unsaved_seconds: float) -> str:
    """Nothing while it is early, or if the job has nothing to do to be saved."""
    if spec.runtime == VM or spec.snapshots:
        return ""
    if unsaved_seconds < min(LONG_SECONDS, 3 * (spec.checkpoint_every or LONG_SECONDS)):
        return ""
    return (
        "Have it save its state and then call tidepool.guest.safe_point(), read $TIDEPOOL_SAFE_POINT or exit "
        'with 85. Or leave out checkpoint = "files", and it is saved unchanged'
    )
