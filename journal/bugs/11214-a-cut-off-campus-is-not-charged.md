# 11214: most of a cut-off campus's work is not charged

State: open. No fix was tried.

**Found by** independent review of 0.6.0's records, in [the checks of departures](../promises-of-departures.md#what-is-left). A scripted job that ran through a cut of 600 s was charged 3 s. With another campus standing in, one was charged 396 s of 1,100.

**Cause.** The leader charges by the second, and nothing for a campus that no controller serves (`accounts/usage.py`). Nothing is made up when the campus returns.

**Test.** An expected failure in `tests/site/test_site_known_limits.py`.
