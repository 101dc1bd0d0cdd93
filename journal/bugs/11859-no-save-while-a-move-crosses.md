# 11859: a job is not saved while its move's copy is on its way

State: open.

**Found by** the fault simulation's duty to save within 130 s, after [11209's fix](11209-a-move-repeats-work.md#no-saves-while-the-copy-crosses).

**Cause.** A save would outlive the checkpoint that is being sent, and the copy would begin again. So the job makes only drafts until that has arrived, and its output is not committed. `save` and `hold` call the copy off.

**Not built.** Keeping an outlived checkpoint on its sender as a base until the transfer ends. Every host deletes by the record alone, those of 0.6.0 too.

**Test.** An expected failure in `tests/site/test_site_open_bugs.py`.
