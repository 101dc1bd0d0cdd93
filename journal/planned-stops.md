# Saving before a planned stop

**The problem.** [The budget for writes](write-budget.md) left saves 1.9 hours old on average. Only a lost host went on from a draft. Whatever else stopped or read a job used its last save.

`python -m drills.bench.planned_stops` stops real jobs in each way, five minutes after their start, and reads the loss from their own output. One run each, side by side, on a busy machine:

| Seconds lost | At 40bde371 | After | How |
|---|--:|--:|---|
| `hold` | 162 | 0.2 | It asks for a save. |
| `fetch --checkpoint`; `rerun --resume` | 266; 287 | 0; 0 | Likewise |
| SIGTERM to the agent, as in an upgrade | 272 | 0.2 | Each runner leaves after one more save. |
| A drain | 0.1 | 0.2 | A move always began with a save. |
| A time limit | 30 | 30 | Its last capture can no longer be a draft. |
| A failure, and its retry | 259 | 260 | From the latest draft, as after a loss. It is not planned. |

A kill, or a limit on memory or disk, dropped the draft. Every end but success now saves it first.

## Who waits for the save

| Option | Outcome |
|---|---|
| The client saves, waits and then holds | By argument: an array's first jobs would run on until its last was saved, and an interrupted command would hold nothing. |
| Show the job as held at once, and keep its epoch open for one more save | By argument: rule 1, and every check of it, would need an exception. |
| **The record asks, the controller answers, and the broker then holds** | A held job's epoch is still closed. `save`, `fetch` and `logs` use the same request. |

`POST .../hold` still stops a job at once, since programs written for 0.4.0 expect it to be held when that returns.

A job may never reach a safe point, so every wait ends. Where nothing says that a save will come, the controller waits no longer than the work at risk, and two minutes at most. It then saves the draft, and the user is told.

## Output

Output commits only with a save. A reader who could always force one would defeat the budget. So `logs` asks only for a single job, which has printed, and whose save is over ten minutes old. That is no more than its owner could have by `checkpoint_every`.

## A stopping agent

Whatever stops the agent may be signalling its jobs too, and a snapshot of a job that is dying would be a wrong answer. So a capture that is under way is dropped, the next begins a second later, and no end counts as the job's own.
The agent waits 20 s at most, which is too little for eight large jobs on one link. The rest go on from their drafts, so drain a lab before upgrading it.

## `checkpoint_every`

One case is still open: [2782](bugs/2782-the-write-budget-delays-saves-that-a-link-slows.md).

The budget never lengthened that interval directly. But a short interval raises the hazard that the planner assumes, and so the price of every write. Drafts then won, and saves came 4.5 times later than the links allowed, which `status` blamed on the links.
That is what stalled `drills.bench.saves`. A write is now priced no higher than the asked interval implies.

## Not done

`cancel` saves nothing, so `rerun --resume` after it goes back to the last save. Hold the job first.
