"""What an array's jobs have used, kept as they change, so that its status need not read them all."""

from collections.abc import Sequence

from msgspec import Struct

from tidepool.model.job import JobRecord, JobState


class Tally(Struct, array_like=True, gc=False):
    peak_memory: int = 0
    peak_disk: int = 0
    succeeded: int = 0
    milliseconds: int = 0  # for which those ran

    def count(self, record: JobRecord, change: int) -> None:
        if record.use:
            self.peak_memory = max(self.peak_memory, record.use.peak_memory)
            self.peak_disk = max(self.peak_disk, record.use.peak_disk)
        if record.state is JobState.SUCCEEDED:
            self.succeeded += change
            self.milliseconds += change * int(1000 * min(record.ran_seconds, 1e9))

    def add(self, other: "Tally") -> None:
        self.peak_memory = max(self.peak_memory, other.peak_memory)
        self.peak_disk = max(self.peak_disk, other.peak_disk)
        self.succeeded += other.succeeded
        self.milliseconds += other.milliseconds

    def seconds_left(self, ran: Sequence[float], slots: int, queued: int) -> float | None:
        """If each job takes as long as the average so far, and the array keeps its slots.

        `ran` is of a sample of the jobs that have one. None if the last jobs have already taken longer.
        """
        if not (self.succeeded and ran):
            return None
        each = self.milliseconds / self.succeeded / 1000
        waves, place = divmod(queued - 1, slots)  # of the last job to start
        free_in = sorted(max(each - seconds, 0.0) for seconds in ran)
        return round(free_in[place * len(ran) // slots if queued else -1] + (waves + 1) * each, 1) or None
