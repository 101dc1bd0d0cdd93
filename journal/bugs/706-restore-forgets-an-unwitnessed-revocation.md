# 706: a restore undid a revocation that no controller heard of

State: fixed, if the client that revoked is heard first, as the manual asks. A machine's revocation that no controller and no such client shows is still undone, if no old ledger can be read.

Found by independent testing of the operator's tools.

**How it showed.** With every controller away, a user is revoked. The broker is lost before a controller returns. After a restore the pool ended its review by itself, and the user was back.

**Cause.** `broker/core/trust.py _reviewed` finds a gap among the withdrawals that controllers show, but cannot see that the last ones are missing.

**Fix.** A client's stamp now ends with the number of the last withdrawal. If an administrator's client shows a number that no controller had, the review is not covered, and takes the manual's step for that. A controller says whether it has been
stopped or paused since a broker last let it in. If all that could vouch have, the review also waits for an administrator's first request, which the manual's `brokers --wait` makes. A controller that was
only cut off cannot know, so then the review ends, and that request opens it again.

**Rejected.** Refusing to revoke with no controller connected would leave a leaked token good during an outage. Distrusting every restarted controller would hold all jobs after any restore that follows a power cut.
Believing any user's stamp would let one cancellation stop the pool.

**What cannot be known.** If no controller heard of it, and no administrator's client was answered after it, nothing that the pool believes knows of it. That leaves another user's cancellation, or a restore with a new client file.

**A second reading** found no way to know. Hosts hear only through controllers. Acknowledging a revocation only once a controller has it changes what the administrator is told, and not what a restore does. Every surviving byte is the same with it as without.
But the harm can be bounded without knowing. A restore gives no older token an administrator's rights ([1090](1090-revoked-administrator-ends-a-review.md)), and `--revoke-tokens` ends every user's token and join token.
That is not the default, as it locks out every user and every lab's disk image. It does not cover a revoked machine's certificate.

**Tests.** `tests/broker_core/test_core_access.py`, `tests/acceptance/test_after_a_restore.py`, and the third of `tests/server/test_two_histories.py`.

**With `--salvage`,** the old ledger's withdrawals are now repeated, those of machines too ([4503](4503-salvage-omits-output.md)).

**Built, run and dropped:** revoking every token at each review. That passed the expected failure, but locked out every user after an ordinary restore, and seven tests failed. It did nothing for machines' certificates.

**Kept: suspending them.** Only an administrator's token can revoke, and its client keeps the count. So a restore that reads no old ledger suspends every token and join token until the client of each such token has been heard, which the manual already asks for.
`broker recover` is the way back if a file is lost. A gap that a client shows opens the review, as before, which covers machines too.

**Cost.** After such a restore, users wait for that step. A copy of a client file that never saw the last revocation passes for the original, and an administrator's token from after the backup is not waited for. The last token that is awaited is not itself suspended, since its own word would prove nothing. The test is `test_older_tokens_wait_for_word_that_none_was_revoked` in `tests/server/test_repeated_restores.py`.

**Kept later: hosts wait too.** A revoked machine was still let in until that client was heard. Now the review goes on, so that no controller is given a campus, until each such client or the new `admin.toml` has been heard.
No job starts or saves meanwhile, so such a restore no longer finishes unattended. Four tests relied on that, and now take the manual's step. The test is `test_no_host_is_served_before_an_administrator_has_been_heard`.
Waiting for `broker recover` whenever one old file is missing would close the rest only if the administrator remembered the revocation, which she can repeat as it is. The expected failure shows that rest.
