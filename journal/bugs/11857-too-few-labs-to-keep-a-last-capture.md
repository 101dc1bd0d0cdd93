# 11857: a last capture is given up where no two other labs could save it

State: open. It costs time, and no answer.

**Found by** independent review of [11712's fix](11711-the-first-fix-of-holds-lost-work.md). In a pool of three hosts, one of them drained before the job's first save, a reboot or a reclaim sent the job back 260 s to its inputs.
Drained hosts that are already its holders count, and then nothing is lost. A job that fails and is tried again loses its draft likewise (seed 161001120, `--lost-work --reboots`).

**Cause.** Only a trial can go on from an unsaved capture, and a trial cannot end before it has been saved in two other labs. `origins_of` therefore offers none. A job that starts again can end unsaved.

**Not built.** Counting drained hosts. If the drain lasts, the trial runs to its end in vain, which loses far more.

**Test.** An expected failure in `tests/site/test_site_open_bugs.py`.
