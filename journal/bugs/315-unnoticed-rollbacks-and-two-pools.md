# 315: some rollbacks go unnoticed, and an override can make two pools

State: open.

**Found by** the manual's own list of what is not promised.

| How it shows | Cause |
|---|---|
| A broker that resumes from a snapshot of its memory loses jobs, and gives their ids again. | Doubt is raised only by a start from disk. |
| So does a pool whose every disk was rolled back. | No node has a later stamp. |
| After `recover --without` brokers that were only cut off, both groups take jobs. The test's two jobs got one id. | The override is taken on the administrator's word, and nothing fences the others. |

**No fix was tried.** A random skip of ids at each cold start would stop the reuse in the second case, though not the loss. The third needs an outside judge, such as the controllers.

**Tests.** Three expected failures in `tests/server/test_ledger_open_bugs.py`. The first two model the rollback on the broker's core, and take no real snapshot.
