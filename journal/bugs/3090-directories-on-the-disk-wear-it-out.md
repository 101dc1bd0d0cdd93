# 3090: a job whose files find no memory wears out its host's disk

State: open. It costs time and wear.

**Found by** [tracing `small-whole`](../causes-of-the-misses.md#hosts-with-too-little-memory), where a host wrote up to 19 TB a day.

**Cause.** A job that keeps its state in mapped files needs memory for its directory. With none left, it runs from the disk, and the kernel writes its pages back as fast as they change. A job that outruns the disk stands still meanwhile.
Placement prefers a host with the memory, but takes any free slot rather than none. The budget for writes counts only copies. A snapshot's memory is in no file, so it is spared.

**Not tried.** Leaving such a slot idle would spare the disk, and lose as much time in the queue. Moving the job that changes least to the disk would save the time, and still write 2.6 TB a day. An owner's `daily_writes` does stop it.

**Test.** An expected failure in `tests/simulator/test_simulated_open_bugs.py`.

## Attempt

We made a hard limit of 150 GB a day every host's default, and ran that test's pool for six simulated hours. Its three hosts wrote 1.1 TB for the directory in place of 4.5, still over the limit. The job's saved deltas fell from 31 GB to 4.6, as one would expect if it had nowhere to run for most of the time. It was not kept.
