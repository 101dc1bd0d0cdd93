# 868: a job that needs a whole copy can go unsaved for minutes behind a full link

State: fixed.

**Found by** the crowded fault simulation, in one seed of 600 (883088). A job whose holder was full needed a copy of 96 MiB over a lab's saturated link, and was not saved for 130 s after the faults had stopped.

**Cause.** Intervals allow for deltas alone, and saves of 32 MiB kept the link full. They were one band ahead, so the whole copies of five jobs shared little more than that band's floor, a tenth.
The smaller jobs were saved about twenty times meanwhile. Five starts were also thrown away for a newer capture, after they had had to make way. The first guess, that the check demanded too much, was wrong.

**Fix.** A save that has waited 10 s, and must send a whole copy of over twice its delta, ranks as a first save, which it is for that holder. So it is also not restarted once half done.
The seed had stopped showing the bug for unrelated reasons. With this change alone on the commit where it did (2734249b), it passes, and the longest wait is 67 s.

**Weighed.** Raising every save by its age would put all the saves of a busy link ahead of young jobs' first ones.

**Cost.** Such copies compete with first saves, and other jobs' deltas wait for them.

**Test.** `test_a_whole_copy_for_a_new_holder_does_not_wait_behind_every_smaller_save` in `tests/site/test_site_links.py`: 24 s, and 51 s without the fix.
