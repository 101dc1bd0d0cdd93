# Fresh seeds beside the speed work

The controller and the leader were made faster in some dozens of commits within two hours. The fault simulation ran on the newest of them throughout, and each failure was traced. None lost saved work or gave a wrong answer.

## The rate of failure

| Code | Seeds in the seven ordinary modes | Failed | With `--long-jobs` | Failed |
|---|--:|--:|--:|--:|
| ffeccf1d, from seed 157000000 | 1,050 | 3 | 150 | 4, of which 3 were the check's fault |
| ffeccf1d with the mended account of work, from 157500000 | 1,400 | 1 | 200 | 0 |
| 19 commits on the way | 7,680 | 7 | 1,080 | 14 |
| 3558b24a, from 157500000 | 1,400 | 1 | 200 | 1 |
| 3727df9d, from 157600000 | 840 | 0 | 120 | 1 |

So about one ordinary seed in 600 failed before, and one in 2,200 at the end. The counts are too small to prove that gain. **With `--long-jobs` no gain shows:** about one seed in 130 still fails for the two open kinds of [11301](bugs/11301-work-is-still-repeated.md).

A run that begins at seed B gives each mode its own range. The command is `python -m drills.chaos --seeds SEED` with these options, so a seed's fourth digit from the right names its mode:

| From | Options |
|---|---|
| B | none |
| B + 1000 | `--reboots --cut-offs --sharing` |
| B + 2000 | `--crowd --reboots --sharing --cut-offs` |
| B + 3000 | `--old-hosts --reboots --cut-offs` |
| B + 4000 | `--workflows --restricted --reboots` |
| B + 5000 | `--damage` |
| B + 6000 | `--upkeep --dear-writes --ill-timed --networks` |
| B + 7000 | `--long-jobs` |

## Each failure

A seed replays only on its commit. From ee858c58 to 3f72d7a2 each commit got 60 seeds of every mode.

| Commit | B | Seed | Cause |
|---|--:|--:|---|
| ffeccf1d | 157000000 | 157001138, 157003090 | [11310](bugs/11310-trials-without-end-above-a-revoked-host.md) |
| | | 157002071 | [11311](bugs/11311-erased-host-stays-for-an-earlier-parked-job.md) |
| | | 157007030 | Open: a replaced controller |
| | | 157007046, 157007070, 157007105 | The check: two controllers |
| | 157500000 | 157504023 | [11300](bugs/11300-crowded-seeds-stall.md) |
| ee858c58 | 157020000 | 157022032 | [11315](bugs/11315-full-host-hides-a-near-holder.md) |
| | | 157027049 | [11314](bugs/11314-refused-draft-is-offered-without-end.md) |
| 07c7064d | 157030000 | 157033039 | [11316](bugs/11316-trial-waits-on-an-origin-that-cannot-be-held.md) |
| f48270f4 | 157040000 | 157040057 | The check: a closed trial's time limit |
| | | 157047021 | Open: a parked capture outlives the draft |
| acd6eb86 | 157050000 | 157057002 | The check: a host under the other controller |
| | | 157057016 | Open: a replaced controller |
| a79397c3 | 157060000 | 157063035 | The imitated host uploaded carried output twice |
| | | 157067004 | Open: a parked capture outlives the draft |
| 8026e024 | 157070000 | 157072023 | [11309](bugs/11309-job-awaits-a-lab-that-it-avoids.md) |
| | | 157077027 | [11319](bugs/11319-shutdown-in-a-slow-save.md) |
| | | 157077038 | Open: a replaced controller |
| 92bbe4ae | 157080000 | 157087030 | [11308](bugs/11308-trial-dropped-on-an-old-report.md) |
| 5399bbf5 | 157090000 | 157093041 | The simulation crashed as it upgraded a host |
| d4df9e61, 66d94c54 | 157100000, 157110000 | None | |
| 1837986c | 157120000 | 157122056 | [11307](bugs/11307-host-stays-for-a-capture-that-is-out.md) |
| | | 157127003 | The check: a trial that gave way to a runner that was further |
| | | 157127043 | Open: a parked capture outlives the draft |
| 1291260c | 157130000 | 157137056 | Open: a replaced controller |
| c2fca5e7, 91d2fe63 | 157140000, 157160000 | None | |
| f544e59a | 157150000 | 157157022 | Open: a replaced controller |
| 5d07b35a | 157170000 | 157177040 | Open: a replaced controller |
| 54ed0062 | 157180000 | 157187020 | The check, unchanged: it counts a delta whose base had left with another host |
| 3f72d7a2, db8862c4 | 157190000, 157200000 | None. The second got only two modes. | |
| 3558b24a | 157500000 | 157501053 | [11305](bugs/11305-stray-instance-holds-up-a-rescue.md) |
| | | 157507174 | Open: a parked capture outlives the draft |
| 3727df9d | 157600000 | 157607076 | Open: a replaced controller |

Other runs of that time found [11313](bugs/11313-whole-capture-gets-only-the-floor.md), [11317](bugs/11317-holder-takes-the-disk-of-a-restore.md) and [11318](bugs/11318-host-drops-each-new-trial.md), and these:

| Commit | Seed | Cause |
|---|---|---|
| Near 0d6de877 | 155001105, crowded | The check of rule 13 read a remark that is now held back for half a second. |
| 66d94c54 | 157900058 and 157900082, `--long-jobs` | Open: a replaced controller |
| 66d94c54 | 157900063, `--long-jobs` | Left. The job waited 400 s for 398 s of work, and gave it up. The check had stopped its own clock 6 s short. |
| 5399bbf5 | 151000287, `--long-jobs` | Left. A job that gives its slot to a restore leaves from its last save, here 40 s old. Rule 17 has no exception for that. |
| 0eee54a3 | 42001211, `--crowd --networks` | Left. A job is not saved while its move crosses an uplink, which took 130 s. The duty and the manual disagree. The seed is pinned, and passes now only as its course has changed. |

## What they had in common

No trace led to a mistake in the speed work itself. It changed the course of seeds, and three checks or imitations had to follow it. The commonest cause was a stopping host and its controller each waiting for the other, since the host stays until the *record* shows its work to be safe.
The next was a choice that was refused, and made again unchanged.

## Changes to the checks

| Check | Change |
|---|---|
| Rule 17 | An objection to a start is put off while an instance that is as far runs under another controller. An instance may be ended for one that has as many steps. A cut from the brokers hides a host that has gone to the other controller. |
| The duty to save | It allows for two copies at the floor of a full relay. That is weaker than before. |
| Rule 13 | It waits a second for a remark that is dated before the grant. |
| Rule 10 | A trial that has not heard of its closing keeps its time limit. |
| Rule 9 | What a remark says, but for its words, must be written before a host is shown it. |

A second reading of most of these found the first looser than it had to be, and rule 9 too. Both were tightened, after the run of ffeccf1d from 157500000.

## Wrong guesses and slips

- One fix for 11315 landed before its seed had been read again. It chose and replaced a holder in one look, without end, and was mended two minutes later.
- Some fixes were first built for a cause that had only been guessed. Printing each call of one look at the job, with what it returned, was quicker.
- [11306](bugs/11306-line-is-closed-before-its-hosts-call.md) needs a crowd of hosts, and no seed has one. It took the run at full size to find it.
