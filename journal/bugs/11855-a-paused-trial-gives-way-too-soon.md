# 11855: a paused trial gave way too soon, and checks had been loosened

State: fixed. No release has it. It cost time, and no answer.

**Found by** independent review of the checks that [11301's fixes](11301-work-is-still-repeated.md) changed. Two tests had been given a lost draft, and failed without that.

**Cause.** A rebooted job goes on from a capture that only its host has, and a peer now keeps the earlier draft. If that host was paused, the work between the two was awaited for a minute at most.

**Fix.** It is awaited for as long as it took. So a pause costs at most its own length, or twice that work.

Seconds by which a job ends up behind, in scripted runs:

| The draft lacks | Pause | With no draft kept | With the bug | Now |
|---|---|---|---|---|
| 5 | 40 | 39 | 11 | 11 |
| 44 | 55 | 54 | 59 | 59 |
| 44 | 150 | 149 | 91 | 91 |
| 343 | 100 | 99 | 390 | 99 |
| 343 | 250 | 2,305 | 390 | 249 |
| 343 | 500 | 2,305 | 390 | 691 |

**Wrong guess.** That the 5 and 44 repeated steps of those two tests were the bug. They take less time than the wait that they replace, so those tests keep their lost draft.

**Cost.** A job whose host never returns stands still for longer, as in the last row.

**Test.** `tests/site/test_site_second_faults.py` bounds the loss.

## The checks

| Check | It had come to pass | Now |
|---|---|---|
| Usage, at most | Charges for discarded trials and stale instances | Time that the ledger did not show counts only if that instance's work is then kept. |
| Usage, at least | [11214](11214-a-cut-off-campus-is-not-charged.md) | All kept work of a job that has known one leader. |
| A shown record | Any loan, or none | The loan was written with that version. |
| A trial's descent | Any `skipped` | The trial has its proposal. |
| A takeover | Any change to `lent` | One `Borrow`, and one write, of the next block. |

`tests/chaos/test_charges_and_loans.py` shows that the first four object.
