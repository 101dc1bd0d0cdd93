# 11522: a parked job was shown as running while its host waited for another

State: fixed.

**Found by** independent testing of the core. A rebooting host had parked one job, and waited for a second that did not answer. The first was `running`, and its work at risk grew.

**Cause.** The controller said nothing of a job whose host was due back until that host had gone.

**Fix.** It says at once that the job has been stopped, and since when. See also [11626](11626-status-is-late.md).

**Test.** `tests/site/test_site_true_words.py`.
