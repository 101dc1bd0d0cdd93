# 2781: saves wait while a whole copy comes home across a thin uplink

State: fixed.

**Found by** `python -m drills.chaos --seeds 422083 --streams --crowd --snapshots`: a job that asked for a save every 10 s had none for 130 s.

**Cause.** Both holders were on another campus, and a lab at home came free. One holder is then swapped between saves. The runner holds only a delta, so the new holder must get the base across the uplink, and the next save waits for that.

**Tried.** Asking the runner for a whole capture, which would go by the campus's own links. The save still waited, since the base's transfer keeps its place as the one way to that holder.
And a capture that is due at once is ordered before the swap. A fix needs all three.

**Tried again,** with the swap put off until a whole capture is in hand. The near holder then got it from the runner. But a whole capture is also booked as a whole copy to the far holder that stays, so the test's save still took over 130 s.
Not swapping would end the wait, but every later restore would then wait as long for the uplink. What is left is to fill the near host in the background, and swap only then. That transfer would have to outlast the saves that are made meanwhile.

**Fix.** The second attempt, with the far holder's part booked at the size of the job's last delta. If a whole capture fails, the holder is swapped at once, as before.

**Cost.** One whole capture.

**Test.** `tests/site/test_site_second_choices.py`.
