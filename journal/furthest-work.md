# One rule keeps a job's furthest work

## The problem

0.6.0 lowered lost time by leaving hours of work in drafts, trials and parked captures, and no rule guarded them. Seven rules of patience decided when to give a draft up: in a rescue, in a fetch, for an awaited trial, for a draft with no host, for a crawling copy, for a halted job's copy and for a request.
Each had its own clock, and whichever ran out first destroyed the work. Trials had a second copy of the runner's step, without its requests, growth or moves. Eight repairs had followed one another, and testers still found [10101](bugs/10101-a-save-kills-a-trial.md), [10104](bugs/10104-lending-again-drops-a-trial.md) and [10122](bugs/10122-a-full-host-reboots-and-a-job-starts-over.md).

## The design

`site/copies/origins.py` lists what the top of a line has left, and says of each whether it is worth reaching. It is, unless a copy would take longer than its work, or the job has been held back for that long. `site/reconcile/rescue.py` takes the furthest, and resumes from it, saves it or waits.

- **There is one clock, and it runs only while the job could be running from its save.** So a wait costs at most as much again as the work that it is for, and a full pool costs nothing.
- **Nothing is given up until the job can go back.** An origin that is too slow to fetch stays while there is no slot, since one may come free on its own host.
- **A capture that turns up later is weighed again.** If it is further than the trial that began without it, that trial is dropped. Each claim notes what was in reach, so none is dropped for what has already been passed over.
- **A runner and a trial share one step.** `trials.py` keeps only rivals, adoption and dropping.

## Options that lost

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When to give up a fetch | After as long as its work, but not while it is arriving | By the estimate alone: a copy that fails again and again would be awaited for ever. |
| A running trial that has no holders | It runs on, unless it reaches no other lab or the pool has none | Dropping it after as long as its work, as before: holders that are full or rebooting then cost a live instance. The price is that one which can never be saved is found out only at its end. |
| Adopting a trial without a save | No | It would end most of the differences from a runner, but commit output that rests on one host's draft (rule 6). |

## Wrong guesses

- Five minutes for any last capture kept a job with 2 s of work waiting beside a free host that could not resume it (seeds 671038 and 671058 of `--cut-offs --dear-writes --reboots --sharing`). They are now given only while a copy is on its way, and finds one.
- Each level of a line that could not be saved was awaited afresh, for its whole work (seed 183 of `--long-jobs`). The clock now carries over when a trial is dropped. That line should never have begun, as its host was the pool's only one that is not erased.
- A leaving host stays for a lost job's capture, and a job that only that host could run waited for it, so no clock ran (seeds 140004062 and 140004082 of `--workflows --restricted --reboots`). That wait now counts, and the epoch is closed after it.
- Two hosts having a capture was taken to mean that it was about to be saved. One can be the runner's own, and the job then waited for ever (seed 86 of `--long-jobs`).

## Left

- Nothing runs beside a silent trial if the draft that it started from is in reach and none of its own is. It is awaited as long as ever, but the job stands still meanwhile.
- A job's work is not kept if no two other labs could ever hold it, as while all the others are drained.
- A job's growth is not recorded while its campus has no broker, so a restore then is placed by its old size.
