"""A job of files that ends with 0 straight after a save that it was asked for may only have left off.

It goes back to that save, and is not asked for a while. One that had finished then ends unasked.
"""

from tidepool.model.job import Cause, JobRecord, Outcome

LONGEST_LEAVING_SECONDS = 600.0  # so no more work than this is repeated
SAVE_SECONDS = 60.0  # for which the end waits for that save. A pool with one lab never commits it.
QUIET_SECONDS = (5.0, 3600.0)  # the least, and the most unless its start takes longer
GRACE_SECONDS = 3600.0  # on its time limit, for the start and the end that it repeats, or its quiet time
GOES_BACK = "it ended straight after a save, so it goes on from there in case it had only left off"
ALWAYS_LEAVES = Outcome(Cause.EXITED, 1, "it ends whenever it is asked to save. Leave early only with 85")


def instead(record: JobRecord, needed_seconds: float) -> Outcome:
    least, most = QUIET_SECONDS
    if record.signal_after >= max(most, needed_seconds):
        return ALWAYS_LEAVES
    quiet = max(least, 2 * needed_seconds, min(2 * record.signal_after, most))
    return Outcome(Cause.LOST, detail=GOES_BACK, signal_after=quiet)
