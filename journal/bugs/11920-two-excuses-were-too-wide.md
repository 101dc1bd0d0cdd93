# 11920: two excuses of the account of work were too wide

State: fixed. It was a fault of [the checks](../accounting-for-work.md), and in no release.

**Found by** independent review of changed checks, with mutants.

| Excuse | The mutant that passed | It now holds only |
|---|---|---|
| A job fails, and is tried in a second lab | The controller drops a draft with 596 s of work. | if the job had nowhere to be saved, which is [11857](11857-too-few-labs-to-keep-a-last-capture.md) |
| A restart cuts an agent's stop short | The agent never captures and never leaves. | in the stop's first 20 s, or in an erased lab |

**Left.** A failure that counts against `retries` still excuses every draft. The check of loans accepts one that a later loan of the same version has replaced. After a broker's restart, the least charge for a cut is too low to show that nothing was made up.

Two seeds fail with the wide excuses as with the narrow, and are not traced: `python -m drills.chaos --lost-work --reboots --seeds 161001123`, which repeats 39 s, and `161001132`, which repeats 8 s.

**Test.** Both mutants are in `tests/chaos/test_lost_work.py`.
