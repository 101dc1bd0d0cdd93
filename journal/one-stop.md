# Every orderly stop ends in a last capture

**A size limit, a reclaim and the agent's stop are now one value, which merges field by field.** They were three state machines, and each pair of them had needed a repair of its own ([9660](bugs/9660-a-stop-meets-a-reclaim-or-an-end.md)).

## The problem

Independent testing of 0.6.0 found seven more ways in which an orderly stop sent a job back with no host lost: [10102](bugs/10102-limit-without-brokers.md), [10120](bugs/10120-reboot-during-a-save.md), [10121](bugs/10121-no-room-to-park.md), [10124](bugs/10124-erased-host-leaves.md), [10125](bugs/10125-limit-passed-at-the-end.md), [10126](bugs/10126-no-last-capture-of-a-young-trial.md) and [10127](bugs/10127-shutdown-ignores-a-parked-job.md).
In most, the host had guessed that the work was safe or not worth keeping, and the guess was final.

## The design

| | Was | Is |
|---|---|---|
| The causes | `Leaving`, `Reclaim` and `LastSave`, each with its own idea of whether the job was stopped | A `Stop`. The earlier deadline holds, a halt holds, and the graver cause names the end. One `LastSave` follows it. |
| Who is asked | Jobs with over 5 s of unsaved running time, that had saved before or took snapshots | Every job |
| A wait that runs out | The instance was removed, and a large capture with it | The instance ends and the capture stays. Only the ledger or the owner has it go. |
| Room | What no job was promised | Also all of the job's own that it does not use |
| The agent stays | For 20 s, if a controller heard it | While it has work that nobody else has, and that its disk will not bring back |
| An erased disk | Known from a timely `Stay` | Known from the `Welcome` |

A capture that has outlasted its job is parked too, if it is whole. A host that will be back writes the drafts in its memory to its disk, unasked.

`tests/host/test_stops.py` plays every order of every pair of six causes, at seven distances, with and without a save in flight, for three kinds of job, as runner and as trial: 2,352 cases. On 0.6.0 each of its 84 groups fails.

## Options

| Option | Verdict |
|---|---|
| End the instance at its last capture for every cause, as a reclaim does, and leave all else to the controller | Simpler. Not built: a controller of 0.6.0 drops a trial that ends on a lent host, and could not save carried output. |
| Make moves and the time limit stops too | Not built. A job that moves runs on while it is saved, and a time limit is the job's own end. A stop sets both aside. |
| Stay only as long as the work would take again | Not built, but for an `"exit"` job at a shutdown. It needs the estimate that caused 10126. |
| Wait 20 s for a controller that is gone, even with the job parked | Not built. Every stop of a local pool would take that long. The agent waits for one that is connected and silent, or for 5 s if another could take over. |
| Park a delta with no base | Not built. The store holds only whole versions, so the host stays and sends it. |

## Wrong guesses

- **The last capture was called for by a time stamp,** as before a time limit. An earlier capture of the same instant then passed for it. The test of orders found that, and the stop now has its own state.
- **A job that was captured for a limit as the agent was stopped was always kept frozen,** to be captured again for the disk. Behind an open proposal there can be no third capture, so it waited for nothing. That one is whole, and is parked as it is.
- **A last capture that was not to be parked was a delta.** At a reboot of all, an erased host's then had no base in reach, and its job was already killed (seed 17 with `--long-jobs`). At the agent's stop it is now always whole, if that fits.

## What it costs

- A stop can take longer: up to ten minutes with a capture that could not be parked and no controller in reach, and twenty in an erased lab.
- A reboot writes each draft to its peer's disk, beside the parked job.

## What is left

- A job under `"exit"` is killed at a reclaim, since its next exit may be hours of the owner's CPU away. A capture that is under way is now finished first.
- On a host that cannot see signals, a stop that meets a reclaim or an end still repeats work. Such a host is unsafe already.
