# 2760: failed starts made a job wait, or go back and forth

State: fixed. Nothing was lost.

**Found by** [10,000 fresh seeds](../fault-simulation.md#ten-thousand-seeds-for-050) at df1c768e. All had `--networks --snapshots --streams --crowd`.

| Seed | What happened | Cause | Fix |
|---|---|---|---|
| 60006015, and later 70000073 | A job left a closing lab for a host that fails every restore. It was restored in the closing lab, and left again: 13 starts in 3 s. | A controller forgets a job's failures when it leaves the campus, and the record forgets them at the next save. | For a minute, no move goes to a host that failed the job's restore. The controller keeps that while the job is away. A scripted job started 22 or 30 times in 50 s, and now at most 5. |
| 60007813 | A job that fails by chance had failed eight times in the only lab that can resume it, and kept off that lab for over four minutes. | The back-off doubled, although every instance had saved new work. | After such an instance it is a minute at most. Seed 70030203 then showed the same with no save, so that also holds after a failure that costs a retry. |
| 60005211 | One job waited over 130 s for its first try, while its siblings failed in turn on a host that was mostly idle. | A campus that saves across its uplink admits few jobs whose size it does not know. Each failed start made a sibling count as one again. | A job that awaits a second opinion does not count. |

**Wrong guess.** We first put the last down to the siblings' rank as restores. The trace showed no opening even while both slots were free and kept for nobody.

**Not chosen.** Recalling the record's failed restores when a job arrives would only slow the first, since each save empties that list. A longer back-off for all restores would keep a lost job from a host that has been mended.

A job that must leave still tries a broken host once a minute, if it has no other. One that keeps failing without a save, where its host may be at fault, still backs off for up to five minutes.

**Tests.** One for each, in `tests/site/test_site_failed_starts.py`.
