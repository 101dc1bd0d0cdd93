# 6615: `convert` read three things otherwise than HTCondor and sbatch

State: fixed. Found by independent testing of connectors.

**Seen.** Against HTCondor 25.7.2 on 22 files, and sbatch 22.05's reading of options on 11: a matched folder lost its slash, `#` was a comment within quotes and none after a value, and `#PBS` lines, which sbatch obeys, were dropped in silence.

**Fix.** The first two follow the real tools, and such lines are named.

**Wrong guess.** We began to skip `#` lines in `queue from FILE`. HTCondor's own bindings make jobs of them, so they stay.

**Tests.** The last two in `tests/client/test_convert.py`.
