# 11214: most of a cut-off campus's work is not charged

State: fixed.

**Found by** independent review of 0.6.0's records, in [the checks of departures](../promises-of-departures.md#what-is-left). A scripted job that ran through a cut of 600 s was charged 3 s. With another campus standing in, one was charged 396 s of 1,100.

**Cause.** The leader charges by the second, and nothing for a campus that no controller serves (`accounts/usage.py`). Nothing is made up when the campus returns.

A trial was not charged either.

**Fix.** The leader keeps count of what each job has been charged (`accounts/arrears.py`). When a save or an end shows that it has kept more work than that, its user pays the difference, but never for more time than has passed.

**Left.** A lab's figures count only the time for which it was served, and energy is not made up. A new leader takes a job's unsaved time as paid, so a cut that it did not see begin is partly free.

**Check that changed.** The fault simulation's upper bound now also counts the time in which an instance really ran while the ledger did not say so.

**Test.** `tests/site/test_site_second_faults.py`.
