# 10423: a restarted Snakemake deleted unchanged jobs, and kept those of a mended tool

State: fixed. Found by independent testing of connectors.

**Seen.** A finished job was removed and made again if its rule named a set. After a tool in the software was mended, the old tool's output was fetched. By reading, a fetch that failed dropped the note, so the job was made again.

**Cause.** A job's mark was the hash of a pickle, which has the order of sets and tells which objects are one. It also covered the command's flags and the files' inodes and times, and left out the software.

**Fix.** The mark covers what decides the outputs: the rule's values with sets, dictionaries and inputs in no order, `config`, the variables, and the content of the files, the software, the data and the container, without Python's bytecode. Limits and flags are left out. An unfinished job is replaced if a limit has been raised. The note stays until the results are home.

**Not chosen.** Lists in no order: two parameters that were swapped would pass for unchanged.

**Cost.** Each input is read once more in a run, to hash it. A job that 0.6.0 submitted is not taken over. A list in the order of a set, if it is a parameter or the body names it, still counts as changed, as a parameter does for Snakemake itself.

**Test.** In `tests/cli/test_snakemake.py`, `test_a_job_is_taken_over_whatever_the_order_of_sets_the_times_of_files_and_the_flags` and `test_a_job_whose_tool_has_been_mended_is_not_taken_over`.
