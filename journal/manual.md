# The manual, and names

## The problem

`docs/` had 41,800 words, formats included. Earlier passes had shortened it by compressing sentences, which left chains of "it", "that" and "one"
that only their author could read. There was no page to start from: the terms were in the developers' architecture page.

## What was tried

| Change | Effect |
|---|---|
| Compressing sentences, in earlier passes | The total did not fall, since each feature added its edge cases. Rejected. |
| One path for each reader, with an overview first | The administrator's six pages have about 6,000 words. |
| One table for the job file and its flags, and one for a host's settings | Each had stood twice. |
| The sandbox as a reference page | The researcher's first page went from 4,000 words to 1,200, and starts with a program that runs. |
| Deputies, stamps and timeouts to the protocol; scenario files beside the drills; past runs to this journal | Moved, and not saved. |
| Dropping polling periods and other constants that no reader acts on | They stay in the code, as named constants. |

Whole sentences are longer than the fragments that they replace, so the manual shrank less than its content did. Most of what remains is
reference and figures, which are looked up.

## What running it found

The commands were run against a local pool of three brokers, and against a pool made by `init` and `join` on loopback. The examples of software, conda, pipelines, wrappers and virtual machines ran too. The steps that need systemd, apt or a remount of `/proc` did not.
Two labels of `status` were too long for their column. Job, fleet, node and client files were tried in about 25 spellings each (line ends, byte-order
marks, other scripts, pasted fences). None was misread, and each rejection named its cause.

## An hour's reading

Before 0.5.0 the README and the pages had 36,400 words, by `cat README.md docs/*.md | wc -w`, and the aim was 25,000. The four pages of figures are not counted below.

| Change | Pages | Words before | After |
|---|---|--:|--:|
| Leave to `--help`, OpenAPI, docstrings and the metrics' `HELP` lines what they already say | commands, api, local, monitoring, configuration | 6,360 | 3,470 |
| Give principles, and leave messages and weights to their types and `Tuning` | protocol, scheduling | 3,930 | 2,210 |
| Keep the drills' tables beside the drills. This moves about 1,100 words, and does not save them. | drills | 1,540 | 320 |
| Say each thing once, and write procedures as steps, not as cells of tables | The rest | 18,220 | 16,400 |

The copies had drifted: the table of reasons lacked two codes, and the table of endings one cause. Five pages still spoke as if jobs saved only files, and `--help` described two flags that do nothing.
The guarantees and the rules were left whole. Shortening sentences was not tried again.

A script listed each old sentence that shared under 56% of its words with any two adjacent lines of the new pages. Reading those 215 found about ten facts that stood nowhere else, and they were put back.
It cannot see a changed meaning, or a lost clause.

## Names

`Stamp.mac` and the receipts' `mac` are still `seal` on the wire, `ControllerAssignment` is still tagged `Posting`, and etcd's barrier still writes the key `seal`.
A listing of every message's tag and fields was the same before and after. A capture is still *sealed*, which is the usual word for making something immutable.

## A second reading of changed tests

| Change | Verdict |
|---|---|
| A death explains an instance that was granted before it was imposed | Too wide: it excused any grant during the whole outage. Now only the first 5 s. |
| A clone's excuse ends when its twin is back | Stricter than before, and tested. |
| The faults of `promises-relays` and `promises-bases` | The rewrite was right, since wiping every copy rightly holds a job. But nothing showed that a fault had met a save. Each run must now meet its case. One run of each met it, 15 times and twice, and held. |
| Slices compared by pauses and CPU only | Too wide: a slice could have invented any other loss. The difference was in starts and ends, since slices ran 9 jobs against 7. Every part is now compared, that one job for job. |
