# 420: thin links pass their budgets

State: open.

**Found by** [the journal](../link-scheduler.md). With 200 agents, uplinks of under 15 Mbit/s carried 112 to 181% of their budgets for 10 s.

**Cause.** Not traced. The likeliest is that a blob of up to 4 MiB crosses in one burst, and only the next one waits.

**What was tried.** Only that burst was reproduced: at 100 kB/s, 3 MiB of inputs are asked for at once. The storms of 200 agents were not run again, and no fix
was tried. One would pace a blob in pieces, in both directions.

**Test.** An expected failure in `tests/site/test_site_open_bugs.py`.
