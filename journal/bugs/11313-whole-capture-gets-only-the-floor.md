# 11313: a whole capture waited behind every smaller save

State: fixed. It cost time, and no answer.

**Found by** the fault simulation on f5ff84fe: seed 99000225 of `--networks --crowd --ill-timed`, whose course that commit had changed. A job that had grown to 96 MiB went unsaved for over 130 s on a busy relay.

**Cause.** Smaller saves go first, and a large one gets a tenth of the link. A whole copy for a new holder ranks as a first save once it has waited ten seconds. A whole capture for the old holders did not.

**Fix.** It does now. In the test, such a save took 91 s, and now takes under 35.

**Cost.** Other jobs' deltas wait for it.

**The seed failed again** on 6c99408b, with the copy ranked as a first save. The relay was full of other jobs' restores and repairs, which rightly go first, and two copies at its floor take 160 s. Ranking a save as a repair once it is ten intervals late did not help, and was not kept.
So the duty asked for more than the scheduler promises. It now allows for the time of two copies at that floor, while the relay is full. `tests/chaos/test_stalls_are_caught.py` shows that the same rate on an idle relay is still caught.

**Test.** `tests/site/test_site_whole_saves.py`.
