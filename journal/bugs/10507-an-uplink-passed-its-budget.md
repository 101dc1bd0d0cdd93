# 10507: an uplink carried 120% of its budget

State: open, and not traced.

**Found by** independent testing on a real pool, once. In a storm of saves, the uplink carried 120% for ten seconds, and passed its budget in three stretches of that run. Its campus had two unequal labs, no broker and a budget of 280 kB/s, which its saves, output and messages all shared.
[In simulation](../misses-of-the-week.md) an uplink once reached 148% (seed 99303), and a lab's link 102% (99302). Those were not traced either.

**No test.** The real run has no script, and the simulated ones were whole weeks of earlier code.
