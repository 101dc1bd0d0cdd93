# The interval, from the whole cost of a save

## The problem

0.3.0 took a save to cost the agent's pause, 20 to 50 ms. So it saved every job about every 85 s, also one that needed 5 s to write its own
state, which lost 7.4%, and one that then needed 5 s to start again, which lost 10.4%. The best interval for those is about 700 and 800 s.

## Measuring what the job itself spends

From falling due to the safe point is the wrong measure: a job with steps of a minute does half a minute of useful work in that time.

| Option | Verdict |
|---|---|
| The least such time over all saves | It approaches the truth only as the step over the number of saves. With steps of 60 s the first estimate is 30 s, which gives an interval of half an hour. Kept for jobs that are signalled. |
| The job's first write after it fell due | A program computes what to write before it writes. |
| inotify on `TIDEPOOL_DUE` | `access` and `stat` raise no event. |
| The job tells us | Existing programs do not. |
| **The access time of a link in the path** | Chosen. The kernel stamps a symbolic link when it is first followed, whatever the call and whether or not the target exists. |

The link is a middle part of the path, so that `lstat` passes through it too. Its mount must be writable, as a read-only one keeps no access times, and [out of a backup's reach](checkpoint-signal.md#the-same-with-tidepool_due).
The same stamp times a start after exit 85: the first look comes after start-up and one step, and the gap to the second look is that step.

On separate machines, a program that was told to take 1.3 s and 5 s was measured at 1.59 s (with writing 32 MiB) and 5.29 s; one of 5 s at 5.1 s.

A job that never looks saves on its own timer, and would do so anyway. Only the pause is charged to it.

## CPU on hosts with no core to spare

We thought of measuring it, as the agent's CPU time between saves or the job's time in the run queue. Both include what the host does for
other jobs, so a light job beside a heavy one would lengthen its interval for a cost that it cannot avoid. It is modelled instead, from the delta's size.

## The hazard

One restart of a young pool's hosts made it save six times as often, because four losses in five minutes swamped a prior of 10,000 host seconds. Now:

- An agent that says it is stopping, and is back within ten minutes, is no loss.
- A burst counts for at most 6% of the hosts, which is about a class change.
- The prior is 20,000 host seconds. We kept it small, as drills with scaled churn must learn within minutes.

A rolling restart now changes the interval by under 10%, and a power cut of a four-host pool five minutes old by less than half (`tests/policy/test_policy_hazard.py`).

Found on the way: only a host that went out of touch counted as a loss. A reclaimed host stays in touch, so a pool that lost all its jobs to owners took
itself to be perfectly steady.

## The budget for writes

A holder's disk is shared like a link: each job's interval is proportional to the root of what it writes. The budget is 230 GB of changes a day,
which is about 290 GB with the log's upkeep. A job's own `checkpoint_every` outranks it, since 0.3.0 promised that only links and owners' limits do.

## When drafts pay

0.3.0 took drafts once the links made the interval twice too long. That ratio is replaced by the expected loss at both intervals, less the time that a rescue of the draft
adds to each restore. Wrong guess: that the pool's own hazard serves for this. A job that asks for a save every 5 s then got no drafts, so the hazard is the one that its choice implies.
Drafts go to the first holder, in another lab, if the lab's link can bear them, and otherwise to a neighbour.

[computing-jobs.md](computing-jobs.md) has what this gains by itself.
