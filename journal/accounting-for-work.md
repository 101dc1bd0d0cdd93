# The fault simulation accounts for repeated work

The simulation passed every bug that threw unsaved work away, since all of its checks were about what is saved. `drills/chaos/work.py` now compares each start with everything that had more of the job's work.

## What it judges

An instance or a copy that a fault destroyed needs no reason, so it is simply forgotten. What the pool itself ends, deletes or passes over needs one of these:

| Reason | The fact that shows it |
|---|---|
| A fault hid it | Its host was dead or paused, or a message to or from it was really held up, within 10 s of the decision. A fault elsewhere excuses nothing. |
| Its host's owner took it | Memory was wanted, the owner kills at a reclaim, a deadline passed, or the host is late from a reboot. |
| Its job was stopped or failed | The ledger has its user's hold, or a failure. |
| It could not be captured, saved or resumed | Snapshots were declined, a job that saves itself could not answer, or no two labs or like host exist. |
| Doing it again was quicker | The work is less than three crossings of the thinnest link, or than the time for which it had already been awaited. |

A copy on the runner's own host does not stand in for one on a peer. By the letter of rule 17 it would, and 10103 would pass.

## Why it needed a mode of its own

The other modes save every few seconds among dense faults, so nearly every repeat is of a few seconds and has some excuse. `--long-jobs` has five stops, minutes apart, on thin links and full hosts, with saves far apart and drafts between. It also holds `status` to the work that is really at risk.

On 0.6.0, 21 of seeds 0 to 199 broke rule 17. With the check of `status` on, 36 of the first 100 failed that. Seed 57 is an erased host that parks on the disk which is about to be wiped.

## Wrong guesses

- The first check of `status` failed with no fault at all. It had compared the leader's memory with the ledger, which is one write behind.
- A job that saves itself was blamed for a reclaim, which kills it by design.
- A trial beside an instance that runs on under another controller was blamed at its start. Nothing is lost unless that instance is ended, so [it is judged then](bugs/11301-work-is-still-repeated.md#the-checks-fault-two-controllers).
- A cut-off controller may start a trial from a save that has been overtaken. That can never be adopted, so it repeats nothing.

## Not done

`--lost-work` binds the other modes too. On 0.6.0 about one seed in ten then failed, and one in five with `--reboots --cut-offs`. Of seven that were read, several were the check's own faults, since mended, and others were moves, which repeat the work done while their copy travels. The rest are unread, so it is off by default. The simulated hosts have no real memory, so they cannot show a capture that finds no room there.

With `--lost-work --reboots`, seeds 161001103, 161001105, 161001107 and 161001120 failed. In the first three, by their traces, another fault cuts short a host's stop in an erased lab, or turns a restart of its agent into a reboot that erases it. In the last a job fails and is tried in a second lab, which the account did not know as its own failure. It now does, and takes a stop that is cut short for a fault. That mended the last two. The first two had by then taken another course, and pass. Of seeds 161001100 to 161001149, four failed before the fixes of moves and holds.
