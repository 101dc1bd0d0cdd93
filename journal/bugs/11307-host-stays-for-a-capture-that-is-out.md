# 11307: a leaving host stayed for a capture that another host already had

State: fixed. It cost time, and no answer. It came with [one stop](../one-stop.md).

**Found by** the fault simulation on 1837986c: seed 157122056 of `--crowd --reboots --sharing --cut-offs`. An erased host put off its reboot for 20 minutes, and two jobs needed it back.

**Cause.** A host learns that its last capture is safe only from the record. The job's instance had ended, and its capture had then reached one host. With no second holder and no slot it was neither saved nor resumed from, and so never named.

**Fix.** A waiting job's capture is named as its draft once another host has it. A later controller then knows of it too.

**Failed attempt.** No longer counting that wait against the capture (rule 17). The host still stayed, and seed 140004082 of `--workflows --restricted --reboots` then waited for ever.

**Cost.** One write for such a job.

**Test.** The last of `tests/site/test_site_hand_offs.py`.
