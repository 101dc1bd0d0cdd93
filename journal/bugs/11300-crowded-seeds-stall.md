# 11300: on a crowded pool, a job can stand for minutes after reboots in a cut-off

State: open, and not yet attempted. It costs time, and no answer. [Keeping the furthest work](../furthest-work.md) and [one stop](../one-stop.md) probably caused it.

**Found by** the fault simulation: `python -m drills.chaos --seeds 141002000-141002119 --crowd --reboots --sharing --cut-offs`. Three seeds failed a duty on 1aadb674 and eabf0e59, and none of that range on 0.6.0. With 1,500 s of patience in place of 130, all three end rightly.

| Seed | What was seen |
|---|---|
| 141002007 | A trial at its time limit stands for its last capture on a host that is stopping. The capture's number has been skipped, its copies are called off at 124 s, and nothing is said of the job until the host's ten minutes are over. |
| 141002035 | A job with nothing saved ran on trial in a cut-off, and was parked. Its next candidate ended with its host. It then waited beside a free host until 420 s, when its line was handed in. |
| 141002050 | A job was not moved for 130 s. It was not traced. |

**Test.** `tests/chaos/test_open_seeds.py`. A seed replays only on the same code, so one that begins to pass must be traced before it is taken for fixed.
