# 601: three drills had been narrowed until they passed

State: partly fixed.

**Found by.** A review of the checks' history.

**Fix.** The signals drill aims at single processes again ([201](201-signal-for-one-process.md)), and the upgrade drill has its hosts-first
order back ([312](312-new-host-under-old-controller.md)).

**Still open.** The hour's states are still 4 MB: see [421](421-busy-hosts-save-too-seldom.md).

## A second reading of all that changed since f0639de

| What | Verdict |
|---|---|
| Rot in a shared block, excused for a minute or half an hour | Too wide since [316](316-fresh-rot-in-large-copies.md). The history checker now excuses only damage since the save before, and the oracle none. A runner's own damage explains its end for a minute, whatever the size. The simulator charges for a reading at every save. |
| A growing job need not save while a copy of it crosses campuses | Needed, and too wide: `status` must now name the link. Removing it was a wrong turn. 360 crowded seeds passed, but in 2609 with `--streams` 96 MiB rightly take over 600 s to get their turn and cross a thin uplink. |
| `drills.procedures`: a job that lost its saves may be held | Too wide, as any reason passed. Its copies must be gone. |
| `drills.procedures`: an upload every 3 s, and at first every second | Weaker, and **still open.** At the first rate `cold-start`, `move-one`, `move-three` and `wipe-in-turn` pass. `grow --seed 1` fails twice of two, on a busy machine: `brokers --wait` gives up after 240 s ([850](850-wait-chases-new-uploads.md)). |
| Drills continue a paused host with `wake`, and not a plain SIGCONT | Weaker, and **still open:** see [202](202-pause-changes-a-call.md). |
| Hosts first, rule 5's surplus copy, the two excuses of P1, the signals drill | Sound, as [602](602-excuses-without-a-second-reader.md) left them. |
| Ten tests that are gone or renamed, and the changed expectations | Sound. Those of the checkpoint signal and `TIDEPOOL_DUE` now expect a repeat where they expected success, which is the recorded cost of [204](204-exit-0-in-answer-to-due.md). |
| The expected failure of [225](225-brief-fill-of-the-disk.md), with the sampler off | Sound. It forces the gap between two looks, and fails on the empty result of a job that succeeded. |
| "Its host cannot vouch for its answer" | Too wide, as it could excuse any stop. The page now lists the causes, all of which f0639de had. |
| "Or on the first broker's" | Weaker than the code since [313](313-acknowledged-data-on-one-disk.md). One disk is enough only while the second of two brokers is away or cannot store. |
| "If nothing else is wrong", of the 5 s | Too wide. It now allows only the listed cases. |
| The rest of [606](606-documents-and-fixtures.md) | Sound. |

The drill of a restore also asked twice whether recovery was needed, and skipped it when a kill came between. It now asks once.
