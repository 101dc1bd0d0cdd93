# 11214: most of a cut-off campus's work is not charged

State: open. No fix was tried.

**Found by** independent review of 0.6.0's records, in [the checks of departures](../promises-of-departures.md#what-is-left). A scripted job that ran for 1,100 s, 1,000 of them in a cut, was charged 396.

**Cause.** The leader charges each second for the jobs that its ledger has as running. A cut-off campus's jobs soon count as lost there, and nothing is made up when they return.

**Test.** An expected failure in `tests/site/test_site_known_limits.py`.
