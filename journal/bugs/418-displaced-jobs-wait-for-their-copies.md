# 418: displaced jobs waited for their copies while new jobs took the slots

State: fixed.

**Found by** [the journal](../one-queue.md). Two displaced jobs ran again 33 and 66 s after slots came free on another campus.

**Cause.** Staging had been deleted, so a copy set out only once a slot was free.

**Fix.** It is back, beside the exchange. The most urgent restores send a copy to each other campus while the uplinks are clear: two, and one more for each 200
slots there. The first version also sent to campuses with free slots, which raced with the restore itself and failed the test of a restore that changes over to
a slot at home. It now sends only to full ones. A slot that comes free before the copy has crossed can still go to a new job.

**Cost.** Copies that may never be used cross the uplinks. Staging once raised the whole pool's waiting from 1.81 to 2.13 points, in a comparison that differed
in two things. That was not measured again.

**Test.** `test_displaced_jobs_get_another_campus_s_slots_before_new_jobs`, at its 15 s.
