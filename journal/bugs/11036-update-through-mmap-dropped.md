# 11036: Snakemake dropped an update that moved no time

State: fixed. Found by independent testing of the commands and connectors.

**Seen.** A file of an `update()` folder that a rule changed through `mmap` stayed as it was at home, and the job was removed.

**Cause.** A job told its changes by size, time, mode and inode.

**Fix.** It also hashes the files that it is to update, and earlier logs, before and after.

**Cost.** Those files are read twice more in the job.

**Test.** `test_an_update_that_moves_no_time_comes_back_and_so_do_many_outputs`.
