# 11921: a reboot during a hold's first save repeats work

State: open, not attempted. It costs time, and no answer.

**Found by** independent testing of holds, on real processes. The runner was rebooted 1.5 s after `hold`, while the first save was being sent. The job was held at that save, and repeated 3.5 s (3 of 3, and 4 s once under load). Without the reboot it repeated nothing. It was not run on 0.6.0.

**Likely cause,** not traced. `_awaits_stop` in `site/reconcile/requests.py` awaits a second capture only from an instance that runs. So the hold closes the epoch over the reboot's last capture, which the host's log shows was made.

**Why it is left.** Holds had just been repaired three times, and a fourth change could not be tested in time.

**Test.** `test_a_reboot_during_a_holds_first_save_repeats_nothing` in `tests/site/test_site_open_bugs.py` is expected to fail.

## Seen once, and not traced

An `exit` job that was released in mid-hold printed "could not be saved, and went back to the last save", though it lost nothing. It then stayed on trial, unsaved, for the 59 s that it was watched.
