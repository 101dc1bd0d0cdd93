# Checking reclaims, reboots and trials on a real pool

**No run lost a save, went behind one, or showed a discarded line or end. One promise was broken in a narrow window,** and has since been mended: a reboot that met a reclaim or a job's end repeated work ([9660](bugs/9660-a-stop-meets-a-reclaim-or-an-end.md)).

## The problem

Jobs now resume from drafts and from their hosts' own disks, and run on a campus without brokers. Only the fault simulation had mixed those. The real drills could not shut a host down, and the history checker saw only committed output, in which a repeated step leaves no trace.

## What is promised, and what checks it

| Promise | Check in `drills/history/` |
|---|---|
| A save is synced on two hosts in different labs, and neither runs the job. That holds for the write that adopts a trial. | `saved.py`, which reads the holders' disks |
| No restore goes behind the latest save, not even from a parked capture that turns up late | `resume.py`, `unchanged.py` |
| Output appears once and in order, even if a cut-off campus ran the job meanwhile | `output.py` |
| A trial commits nothing until it is adopted: no output, result, end, notice or usage | `lines.py`, `usage.py` |
| A hold, cancel, end or takeover discards a trial and a parked capture | `a_held_job_commits_nothing`, `an_end_is_final` |
| A reclaim repeats nothing. Nor does an orderly reboot, unless going on elsewhere is quicker. | `a_reclaim_or_a_reboot_repeats_no_step`, which allows no such exception |
| No job's two copies are both in erased labs | `a_save_outlasts_a_reboot_of_all` |
| A cut-off campus goes on with drafts and trials, and commits when it heals | `promises-islands` fails unless such a line was adopted |
| Nothing is evicted for a displaced job | `no_healthy_job_is_interrupted` |
| The owner has her CPU in 0.1 s, and her memory when she needs it | Not here, but in `drills.bench.reclaims` |

## How

- **The witness holds every instance's stdout open on its host.** So it has each line that was ever printed, and knows who printed it. `logs --live` would miss the last lines, which are the ones in doubt.
- **Some jobs draw their exit codes at random,** so a discarded instance's end, result or notice differs from the true one.
- **Faults wait for their moment.** A trial, a restore or a parking lasts under a second here, which timed faults would seldom hit.

Each new check has forgeries in `tests/history/`.

## Runs

All are real, on nine hosts that shared four cores of a machine with a load of 30 to 100.

| Scenario and seed | Faults | Restores | Verdict |
|---|--:|--:|---|
| `reboots` 2 | | | Three stops repeated work (9660). The witness itself failed, so the record has no listings. |
| `reboots` 11 | 39 | 26 | Two of 24 stops repeated work (9660) |
| `trials` 6, 9, 12 | 158 | 117 | Held. In the first, the witness stopped following one job too early. |
| `islands` 4 | 25 | 25 | Held, but so many hosts were reclaimed that the campus could restore nothing. Its faults were rewritten. |
| `islands` 7, 13 | 18 | 29 | Held, with 8 restores on the cut-off campus adopted |
| `absences` 10 | 15 | 18 | Held |
| `reclaims` 14 | 14 | 29 | Held, and none of 17 reclaims repeated a step |

Jobs were running again 1 to 35 s after a reclaim, and up to 45 s after a reboot of some 5 s, mostly among other faults.

## Wrong guesses

- **P1 seemed broken once.** A reclaimed host held the draft that it had made, while a third host ran the job on trial. The check took whoever captured a save for its runner. It now leaves out the host that runs the job at the commit.
- **A discarded trial looked like repeated work.** A step now counts only if it was done again later.
- **The old check of usage allowed each instance's whole life,** which is long when a job stands still. The new one allows only the time in which it printed.

## What is left

- A campus is not charged while it is cut off, which would hide a charge for its rivals: 280 s that was added to such a run went unseen.
- With a harsh fault anywhere before the next save, no repeat is judged. So `trials` judges almost none.
- A reboot soon after a restore is shown as "could not run", and one such job waited 9 s. The history of a parked job says that its host was lost.
- In both runs of `islands`, a job with nothing saved made no draft in the first 15 s of a cut. Its host was then killed, and it started again only at the heal, 27 s later. The controller died meanwhile. So the adopted restores were after reclaims and reboots, and kills are left to `promises-alone`.
- No run cut real power, had VMs, failed a broker over, or kept a campus cut off for over five minutes with these faults.
