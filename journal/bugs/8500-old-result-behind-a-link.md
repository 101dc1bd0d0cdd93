# 8500: a second run of Snakemake kept the first's file behind a link

State: fixed. Found by independent testing of connectors.

**Seen.** An output that linked to `epoch2.txt` had 2, where home had 100. 0.5.0 was right.

**Cause.** The old file was a placeholder in the job. Writing over it kept its mode, by which the plugin took it for unused.

**Fix.** The job tells from its content whether a placeholder was written afresh, added to or only touched (`in_job._change_of`). What was added is appended at home. One with both new bytes and holes fails the rule, unless it has new bytes at both ends.

**Wrong at first.** We looked only at its ends, and not at all if its mode had changed. Independent testing got zeros after `chmod`, and old data for a mask with empty edges. The repair then took a new file that was renamed over a placeholder for that placeholder. It must now have the same inode.

**Left.** A program that patches a placeholder without reading or emptying it, as `dd conv=notrunc` does, can be misjudged.

**Test.** `test_a_second_runs_files_replace_the_firsts_with_homes_umask_and_group_and_no_prefix_of_its_tools`.
