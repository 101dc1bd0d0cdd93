# 11465: a folder that two inputs fill only since a rerun lost one's files at the next

State: fixed. 0.6.0 has it too.

**Found by** independent testing of the fix of [11025](11025-rerun-mixes-up-folders.md), which missed this case.

**Seen.** A job had `-i code/conf -i site/`. Its owner added `site/conf/site.cfg`, and reran with `-i site/`. She then reran with `-i code/conf`. That job lacked `site.cfg`.

**Cause.** Only a submission noted which folders several inputs fill. So the second rerun's `conf` replaced all that had that name.

**Fix.** The note is gone. Each input, of a submission or a rerun, records where it came from and which folders it fills, and the broker works out who fills a folder at each rerun (`broker/core/jobs/old_inputs.py`). One that is given again loses its old files, and no other does. An input whose folders are unknown, such as another job's results, is taken to fill any. The record uses only fields that 0.6.0 knows, and hosts are unchanged: the excerpt that removes the old files is laid below the other inputs, and the same excerpt on top.

**Wrong guess.** That one rerun's inputs could be judged one by one against the old job. Chains of random reruns showed `-i a/ -i b/conf` dropping the `conf` that `a/` had just gained. The contents of folders are now laid first. 1,500 chains of five reruns then had the right files, and none was refused.

**Cost.** A folder that is laid twice is listed twice by the host. If a rerun of one input has covered another's file, a later rerun of that other fails on the host with "Two different inputs". A part of an input, such as `site/conf` for `site/`, is refused if a lower input may fill that folder too.

**Tests.** `tests/client/test_rerun_inputs.py`, and `test_a_folder_that_a_rerun_has_merged_keeps_both_inputs_files` in `tests/cli/test_sweeps.py`.
