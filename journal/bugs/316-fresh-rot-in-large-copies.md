# 316: fresh rot in a copy's shared blocks was called saved

State: fixed.

**Found by.** The manual, which admitted it.

**Cause.** A block that a new checkpoint shared with an older one was trusted for 27 minutes after it was read back, or for 30 s in a copy of
up to 128 MB.

**Fix.** A holder reads every shared block from its disk at every save. The times of readings, and the reading ahead, are gone. What rots
after a save is still found only by the next, or by a scrub.

**Wrong turns.** Giving large copies the 30 s of small ones would have cost as much, since their saves are further apart, and kept a window.

**Cost.** A whole read of the copy on each holder at each save. For 2,000 MiB with 5 MB changed (`drills.bench.holders --saves 4 light`, one
run each, on a loaded machine) a holder's part went from 0.17 s to 1.65 s, from 0.13 to 0.60 CPU s, and from 5 MB read to 2,105 MB. A disk of
200 MB/s would need 10 s. Past two minutes the sender stops waiting, and the save is late by another attempt; that is by reading.
The simulator and the checkers kept the old ages until [a second reading](601-drills-that-were-narrowed.md).

**Test.** `tests/checkpoint/test_copy_rot.py`.
