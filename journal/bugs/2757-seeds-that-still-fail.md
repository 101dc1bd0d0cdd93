# 2757: eight seeds of the fault simulation still fail

State: open. Nothing is lost.

**Found by** seeds 43000000 to 43009999 at 192ec5a1, all with `--networks`, in blocks of ten over the other options but `--restricted`. Ten failed. Two were [2755](2755-old-kills-fail-a-job.md) and [2756](2756-copy-taken-for-larger.md). These were only looked at, and not traced.

| Seed | With `--networks --streams` and | What happens |
|---|---|---|
| 43008802 | `--crowd` | A first save waits over 130 s for a relay of 12 MB/s. Over 20 whole copies of 96 MB were ordered through it meanwhile, ten of them for one other job. |
| 43004546 | `--snapshots --dear-writes` | A saved job stays queued beside a free holder on another campus. Its own campus may have no host left that is not revoked. |
| 43004810 | `--snapshots --crowd` | A job that went back to the broker's queue is never dispatched again. |
| 43008410 | `--snapshots --crowd` | A new job is not started on a host that fits it. |
| 43008539 | `--workflows` | The same |
| 43008761 | `--workflows --snapshots` | The same |
| 43004914 | `--snapshots --upkeep` | A new job gets a slot before one that waits to resume a snapshot, against rule 13. |
| 43007508 | `--snapshots --damage` | A job is blamed for a failed start, against rule 12. |

Of 110 or so earlier seeds with `--restricted --snapshots`, 42000169 stalled and 42001168 left a copy behind, at 203f7c45. They were not run again.

**Test.** Two of them are expected failures in `tests/site/test_site_open_bugs.py`.
