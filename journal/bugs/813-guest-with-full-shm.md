# 813: a guest that fills `/dev/shm` runs for ever

State: open.

**Found by.** Independent testing of virtual machines. It was still running after 20 minutes.

**Cause.** By reading, killing the job frees none of that memory, and process 1 must start other programs before it reports. The monitor has
no deadline.

**To try.** Nothing has been tried.

**Test.** None yet. One was written with a guest of 256 MB, and that guest was stopped rightly. The bug was seen with 300 and 512 MB.
