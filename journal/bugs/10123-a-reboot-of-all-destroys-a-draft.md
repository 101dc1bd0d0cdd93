# 10123: a reboot of all destroyed the draft of a job that could not be parked

State: fixed. It cost time, and no answer.

**Found by** independent testing of the kinds of job: one under `"exit"` went back nine steps.

**Cause.** A leaving peer was told to write a draft to its disk only if the runner was not coming back, since that would otherwise park a later capture. Nobody can know that in the second for which the peer stays.

**Fix.** A peer that will be back always writes its drafts. It does so by itself, and the controller still tells one of 0.6.0. A job that has never saved is asked to, like any other.

**Cost.** Each reboot writes every draft once. Sparing jobs whose snapshots have been working would save most of that, and lose the draft whenever the last one is declined or finds no room.

**Test.** `tests/site/test_site_furthest_work.py`: a draft outlasts a reboot of all.
