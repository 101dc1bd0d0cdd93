# Snapshots under seeded faults

The fault simulation ran snapshots only on like hosts, and at the safe points of a job that saves files. That is now `--only-snapshots`.

With `--snapshots`, four jobs in five take snapshots. Hosts have up to five platforms, and some are of 0.4.0 or have failed their proof. They come back changed, change under a running agent, decline snapshots and fail restores. A job answers at once, and is captured into the disk that is set aside for its memory. The oracle knows where each snapshot was taken, and has its own rule for where it can resume. A job that no host suits gets a new one, but only after the duties have been watched for 140 s.

Not imitated: containers, exit 85, and a holder of 0.4.0 dropping a save's platform.

## What it found

| Seed | Fault | Fix |
|---|---|---|
| 26278 `--damage` | Two campuses passed a job to and fro, to epoch 29 in 150 s. A restore fails after the claim has moved the job, so each controller knew only of its own hosts' failures. | The ledger lists them. |
| 26161 `--crowd` | A host was upgraded under a trial. The broker refused to promote it, for ever. | A trial has already passed that check. |
| 26217 `--damage` | A host that had just come back changed started a snapshot that it could not resume. | The host checks too. |
| 26132 `--crowd` | The last host of a platform failed its proof. Its running job was no longer saved, as "no host lends the disk". | Only a lack of disk stops a save. |
| 26121 `--crowd` | A failed job's snapshot, on holders of 0.4.0, was never exported. | It is copied to a host that can. |
| 26804 `--crowd --streams` | A job whose host was upgraded under it was moved by the host's new platform. | Its own last save says which it has. |
| 26442 `--streams` | A rerun from a snapshot took a slot from another campus's restore. | It waits as a new job does. The first fix also barred it from far hosts that were kept for it, which 26837 and 26878 caught. |
| 26840 `--crowd --streams` | A runner's own copy hid its host from a restore that needed the whole disk. | That copy counts as leaving with it. A first guess, that the copy awaited an export, was wrong. |
| 27058 `--crowd` | Other jobs' copies did the same. | [Open](bugs/2600-small-disks-pass-over-a-snapshot.md) |

Six more failures were the simulation's own: one left a rerun's files out of the disk that it needs, and five gave a host registers that match any.

1,090 different seeds ran in all. The last 280, after every fix, were 100 with `--streams` and 60 each with `--crowd`, `--damage` and `--networks --streams`. Only 27058 failed.

## Three sightings on real pools

The machine's load was 6 to 42.

**Software "was not fetched ahead".** The drill kills a runner about a second after a save, and so cuts its holder's fetch of 1.1 GB. If the holder said so before the controller missed the runner, the job had no more fetches for 300 s, from any runner. That rest now ends with the epoch. The fetch's deadline also left no time for unpacking, which was read in the code and not seen.

| PyTorch, five losses, one run each | Fetches logged as cut | Seconds from one start to the next |
|---|--:|---|
| Before | 1 | 41, 17, 37, 37, 36 |
| After | 5 | 36, 37, 15, 25, 25 |

So each runner is now asked, but this drill is hardly quicker. No runner lives long enough, and a killed agent loses its cache, so most restores fetch and unpack it all.
Alone on a core, unpacking its 31,392 files takes 8 s under a profiler: 1.8 s to write, 1.4 s to decompress and verify, and the rest for each file's own calls. 263 MB are fetched before that.

**A transfer was "larger than its order allows".** A delta's size is estimated from six of its frames, and a holder allows a quarter more. PyTorch passed that in 2 of 13 captures: after 39 MB were ordered and the quarter used, up to 13 MB were left. The transfer resumes under a new order, as designed. But it counted as a break, and three breaks set both hosts aside. Now it counts only if the new order is outgrown too. The estimate is unchanged.

**Ruby went 150 s unsaved, with no reason.** It did not recur in three runs of ten restores with the whole pool on one core, so the cause of the delay is not known. The silence has a likely cause: a dump is given 270 s, and nothing was reported until it ended. After a minute, `status` now says so.
