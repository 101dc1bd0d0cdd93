# 11465: a folder that two inputs fill only since a rerun loses one's files at the next

State: open, with no attempt yet. 0.6.0 has it too.

**Found by** independent testing of the fix of [11025](11025-rerun-mixes-up-folders.md), which missed this case.

**How it shows.** A job has `-i code/conf -i site/`. Its owner adds `site/conf/site.cfg`, and reruns with `-i site/`. She then reruns with `-i code/conf`. That job lacks `site.cfg`, and may succeed.

**Cause.** Only a submission notes which folders several inputs fill. So the second rerun's `conf` replaces all that has that name.

**Considered.** A rerun could note every folder of a `dir/` as shared. Then `rerun -i site/conf` after `rerun -i site/` would be refused, though only one input fills it. The broker needs each input's top names to tell those apart, and keeps them only when a job has several sources.

**Test.** An expected failure in `tests/cli/test_sweeps.py`.
