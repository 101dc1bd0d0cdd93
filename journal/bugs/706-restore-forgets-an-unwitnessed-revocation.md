# 706: a restore undid a revocation that no controller heard of

State: partly fixed.

Found by independent testing of the operator's tools.

**How it showed.** With every controller away, a user is revoked. The broker is lost before a controller returns. After a restore the pool ended its review by itself, and the user was back.

**Cause.** `broker/core/trust.py _reviewed` finds a gap among the withdrawals that controllers show, but cannot see that the last ones are missing.

**Fix.** A client's stamp now ends with the number of the last withdrawal. If an administrator's client shows a number that no controller had, the review is not covered, and takes the manual's step for that. A controller says whether it has been
stopped or paused since a broker last let it in. If all that could vouch have, the review also waits for an administrator's first request, which the manual's `brokers --wait` makes. A controller that was
only cut off cannot know, so then the review ends, and that request opens it again.

**Rejected.** Refusing to revoke with no controller connected would leave a leaked token good during an outage. Distrusting every restarted controller would hold all jobs after any restore that follows a power cut.
Believing any user's stamp would let one cancellation stop the pool.

**Still open.** If no controller heard of it, and no administrator's client was answered after it, nothing that the pool believes knows of it. That leaves another user's cancellation, or a restore with a new client file.

**Tests.** Three in `tests/broker_core/test_core_access.py`, the last an expected failure, and the third of `tests/server/test_two_histories.py`.
