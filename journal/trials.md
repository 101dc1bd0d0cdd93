# Trials: running does not wait for the ledger

## The problem

A job could start only from its saved checkpoint, and only with the ledger's word. So a lost job stood still while its draft went to two labs, a job found on its own host's disk waited likewise, and a campus without brokers saved and restored nothing.

## The design

**A job's record holds a line:** its runner, and above that a stack of trials. Each has an epoch and its own latest draft, and started from the draft of the one below, or from the saved checkpoint.

    saved -- runner -- draft -- trial -- draft -- trial -- draft

Four changes act on a line. `model/line.py` has them as pure functions.

| Change | Does |
|---|---|
| Start a trial | Puts it on top of the instance that captured its origin. Any above that one are closed. |
| Name a draft | Sets one instance's draft. Any above it are closed, since they no longer descend from its latest. |
| Drop the top trial | It is gone and left nothing in reach, or an instance below it has turned up alive. |
| Adopt | One write makes the top trial the runner. Unless it started from the saved checkpoint, that write is a save, of its origin or of any capture of its own: epoch, checkpoint, holders and output together. |

Any other save, and any takeover, hold, cancel or end, empties the stack.

**Everyone treats the top of the line as the runner.** The controller and the host both work on `seen_by`, the record as it would be if that instance were adopted. So pacing, drafts, rescues and restores needed no second version, and a lost trial is resumed from its draft exactly as a lost runner is. Only the pure record licenses a deletion from a disk.

**Without a broker, the controller makes the first three changes itself,** to a copy of the record that is *ahead* of the ledger.

- Hosts get that copy, sealed, with each piece of news, and list it in their reports. So whichever controller next has a broker can hand it in. One guarded write, `joined`, takes as much of it as still descends from what the ledger has.
- Its epochs come from a block that the ledger lent that controller for that job, so none is ever used twice (rule 7).
- A capture carries the output that the vault lacks, under its root hash. Whoever resumes from it takes that over, and uploads it when it can. A save still needs the vault's receipts (rule 2).

**Why it is safe.** Output, checkpoint and runner still change only in a write that is guarded by the record's version, and that names two holders in different labs. An adopted line descends from the checkpoint that was saved until that write, and its output extends the committed head. Everything else about a line may be lost or wrong, at the price of time.

## Options that lost

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Epochs without a broker | A block of 20 from 1,000 on, lent to one controller for one job by any write that it makes | `last_epoch + 1`, checked at adoption: two instances would start one epoch, against rule 7. Reserving the next few: every failover would make epochs jump. |
| Where a line lives without a broker | On the hosts, sealed | In the controller alone. After a cut the campus usually goes to a deputy first, which knows nothing. |
| Output without a vault | In the manifest's `extra`, up to 16 MiB | A virtual file would have no such limit, but only snapshots have those. |
| Starting from a peer's memory | The draft is first written to that host's disk | The new instance's own memory would evict the only copy. |
| A queued origin | The trial's next capture takes its place, as for any queued save | Two captures in hand. So a trial makes no draft while its line is actually on the wire, as a runner makes none during a save. |

## What each change gains

All are simulated, with each change switched off in turn in one build. They are single seeds on short windows.

**Starting from the draft.** `small-target`, 13:00 to 16:00, seed 101:

| | Lost | Down after a class change: median, p90 | GB written |
|---|--:|--:|--:|
| The draft is saved first | 2.31% | 15 s, 1,249 s | 1,136 |
| On trial | 2.02% | 11 s, 158 s | 1,276 |

The gain is near the noise of 0.25 points. The price is writes: a trial's first capture is whole, since its host knows no changes since the saved checkpoint, and whole captures overflow to disk (156 GB against 95).

The three hours around `small-week`'s reboot of 180 s, seed 101:

| | Down: median, p90 | Jobs that repeated work, of 425 | The reboot's cost, in points a day |
|---|--:|--:|--:|
| The parked capture is saved first | 636 s, 1,696 s | 129 | 2.71 |
| On trial | 259 s, 324 s | 2 | 0.37 |

**A cut-off campus.** `small-week` with only cove and three of beacon's labs, 187 jobs, on a Saturday. Cove is cut off for an hour, and half way loses one of its four labs. The figure is what its jobs lost, as a share of that hour.

| | Seed 101 | 102 | 103 |
|---|--:|--:|--:|
| Neither change | 83.1% | 47.1% | |
| Only drafts and trials without a broker | 64.3% | | |
| Only the long trial elsewhere, as first built | 47.5% | | |
| Both, with that trial as long as the unsaved work, if that is over 15 minutes | 20.6% | 21.0% | |
| Both, with it four times as long, if that is over 5 minutes | | 14.4% | 31.3% |
| For comparison: the same lab is lost, with no cut | 19.7% | 9.8% | |

**The target of 5% was missed.** The lab's loss costs more than that even with brokers. Ten minutes after it, 8 of seed 101's 83 jobs still waited for a host, and others shared cores. The cut itself added 0.9 and 4.6 points.

## A cut-off campus, again

**On real processes its jobs lost 2.6% of the cut. At full size the target of 5% is out of reach,** since the jobs that end during the cut lose about that much by themselves.

`long-cut-off`, real and behind NAT, seed 106253: 20 unchanged jobs of 5 to 20 MB on ten hosts, cut off for 40 minutes. One of five labs lost power, a host was reclaimed and another killed.
The nine displaced jobs ran again in 1 to 5.4 s, and every answer was right. No job ended during the cut, and there were slots to spare.

The simulated figures are the time that passed less the work that was kept, for the jobs on that campus, from the cut until 15 or 30 minutes after it. That counts an ended job's wait, which the books by cause leave out.

| Simulated | Seed | Jobs on the lost lab | Lost, % of the hour | By cause | Mostly |
|---|--:|--:|--:|--:|---|
| `small-cut-off` | 103 | 33% | 3.4 | 2.6 | Repeated work |
| | 104 | 35% | 14.6 | 12.0 | Repeated work, and sharing cores |
| | 102 | 41% | 18.1 | 12.5 | No room. Two jobs fitted only the lost lab's hosts. |
| The week's dune, of 500 hosts, with no job in the lost lab | 202 | 0 | 5.8 | 0.8 | Jobs that ended |
| A lab of 60 | 201 | 4% | | 0.6 | |
| A lab of 100, whose CPU class has two others | 201; 202 | 26; 28% | ; 17.1 | 10.6; 13.0 | Sharing cores, 6 points |
| A lab of 100, whose class has one other, of 24 | 203 | 24% | 29.7 | 24.6 | No room: 423 jobs waited |

A job that ends at a random moment of the hour waits half an hour for its results, and one in sixteen ends. That is 3.1 points at least. A campus that loses a large lab also lacks cores of that lab's class.
Neither is the controller's to mend: they need results that can be read on the campus, and [snapshots that resume on any CPU](common-cpu-class.md).

Following single jobs found these. The last two came after the runs of 500 hosts. None was measured by itself.

| Fault | Now |
|---|---|
| A job whose host had reported it lost stood still until the heal, unless a draft could be resumed at once | It is restored like any other. |
| Another campus took small jobs over after 40 minutes, from replicas that were 10 minutes behind | Its trial waits twenty times as long as the unsaved work, and not four, so that costs 5% of the cut at most. |
| At the heal, a job with no host yet lost its draft, which only a trial could save as it carried output | The draft is kept while the job waits. |
| A job with nothing saved made no draft for up to 20 s | It makes one as soon as its controller is alone. |
| A draft that was slow to fetch used up all three trials in an instant, so 11 jobs of 465 could not even go back to their saves | It uses none. |
| A long trial's draft was named again every second, and refused, so it made no more. A rescue that was begun in a brief silence does that, and is the likely cause in seed 202. | That rescue is called off. |

## Wrong guesses

- I took a cut-off campus's loss to be its own lack of restores. Over half was healthy jobs that another campus took over from a replica, hours old. So such a trial now waits, and makes drafts meanwhile. The price is that after a real blackout those jobs show no output for hours, unless they end.
- A trial was first adopted over a silent runner as soon as it had made up the work since the draft, which can be a second. A runner that was briefly cut off then lost its job. The time now counts from the draft's save.
- A parked capture's upload could be carried too, after the capture was sealed without it. The fault simulation found the missing segment (seed 181 of `--cut-offs --dear-writes --reboots --sharing`).
- A job that ended during a cut captured its end again after each draft.

## Left

- A controller has no epochs for a job until it has changed that job once. One that has just taken a campus over, and is then cut off, makes drafts and cannot yet restore.
- A controller that restarts during the cut has no records, and does nothing until it reaches a broker.
- A trial is not charged to its user until it is adopted.
- A trial's first capture could be a delta on its origin.
- A job that was parked in the ten seconds before its controller went on alone has output that only the vault can take, so it goes on from an older draft.
- A line that is handed in replaces another campus's trial even if that is further ahead.
- In the runs of 500 hosts, no job that had ended in the cut had handed in its results 15 minutes after it. The vault there was behind a twin's uplink of 85 Mbit/s, which is the likely cause.
