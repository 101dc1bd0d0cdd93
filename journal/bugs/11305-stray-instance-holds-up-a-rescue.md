# 11305: an instance of another line kept a lost job's draft from being saved

State: fixed. It cost time, and no answer.

**Found by** the fault simulation on 3558b24a: seed 157501053 of `--reboots --cut-offs --sharing`. Two jobs stood for over two minutes, and kept two free slots from a third.

**Cause.** A draft from a cut-off carries its output, which a holder is asked to upload once no instance is left to do so. The lost trial's host had a later instance, of a line that was never handed in. That was taken for the draft's own, so nobody was asked.

**Fix.** Only the instance at the top of the job's line counts.

**Test.** The last of `tests/site/test_carried_output.py`.
