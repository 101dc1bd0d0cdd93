# 11025: a rerun mixed up folders that share a name

State: open. The wrong answer is now a refusal. Found by independent testing of reruns.

**Seen.** Two inputs each had a `conf`. A rerun with one of them kept a file that had been deleted from it, or lost the other's files, and succeeded.

**Cause.** A job records only the top-level names that each input gave, and a folder that is given by name replaces all below that name.

**Fix.** A submission also records the folders that several inputs fill. A rerun that would have to take one apart is refused, and one that gives the contents of all those inputs again works.

**Not chosen.** Recording every path of such folders: hosts of 0.6.0 would take them for top-level names, and drop the inputs.

**Left.** Such a mend needs a new job. To be right, `only_inputs` must take paths below the top, as a new feature of hosts, which was not built. A job that a client of 0.6.0 submitted has no such record, and is rerun as before.

**Test.** `test_a_rerun_does_not_mix_up_folders_that_share_a_name`, and an expected failure beside it.
