# 11319: a host that shut down in a slow save took its last capture with it

State: fixed. It cost time, and no answer.

**Found by** the fault simulation on 8026e024: seed 157077027 of `--long-jobs` repeated 225 s.

**Cause.** A host offers its last capture only once the one before has been answered. That one had reached a holder and waited for the second. The controller took it for the last, saw that it was out, and let the host go.

**Fix.** Once the earlier capture is on another host it is named as the draft, and the last takes its place.

**Wrong guess.** Naming it was thought enough. The draft was then saved first, over the same slow way, until the host's ten minutes were over.

**Test.** `tests/site/test_site_hand_offs.py`: a runner that shuts down in a slow save.
