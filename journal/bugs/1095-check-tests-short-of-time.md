# 1095: two tests of `check --within=6s` failed on a busy machine

State: fixed, in the tests.

**Found by** the suite on an overloaded machine. Each failed once in 5 rounds on two cores that were shared with six busy loops and three brokers.

**Cause.** `--within` is time on the clock. Of 6 s, the second instance gets about 1 s to start and save twice. Starved, it saved once or not at all. `check` then said truly that results were not checked, or
asked for a longer `--within`. The tests took it for granted that all three saves fit.

**Fix.** They give 24 s, and assert what they did.

**Rejected.** Letting a save outlast its share. For a job with rare safe points, that takes the time in which its output after a restore is compared.

**Cost.** 18 s more for each of four cases.
