# 868: a job that needs a whole copy can go unsaved for minutes behind a full link

State: open.

**Found by** the crowded fault simulation, in one seed of 600 (883088). A job whose holder was full needed a copy of 96 MiB over a lab's saturated link, and was not saved for 130 s after the faults had stopped.

**Cause.** Not shown. The wait follows the manual's order of transfers, so the check may demand too much. The seed passes without the fix of 883, which may only have changed its course.

**To try.** Nothing has been tried. Compare the copy's rate with its band's floor.

**Test.** The last of `tests/site/test_site_open_bugs.py`.
