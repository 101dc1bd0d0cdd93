# 9500: a tool in a Snakemake job goes on without a file outside the project

State: fixed. Found by independent testing of connectors. 0.5.1 has it.

**Cause.** Only the project's files, and paths that a rule names, had placeholders. A path that came from a sample sheet, or a search upwards as `git` makes, found nothing, and that left no event. A tool that passes over a missing file succeeded with another answer.

**Fix.** The folders above the project are listed too, and each folder that is not listed is [a tripwire](../unsent-files.md#outside-the-project). The failure names the file if its folder was listed, and otherwise that folder.

**Second fix.** [Scratch, system folders and those that are hidden or cannot be listed](../unsent-files.md#scratch-and-the-system) had neither placeholders nor wires.

**Limit.** A folder that cannot be listed, and that lies above the rule's own files, has no wires.

**Tests.** `test_nor_without_a_file_outside_the_project`, the test after it, and those of `tests/snapshot/test_unsent_files.py` that use `wired`.

**Third fix.** A wire was a link beside a decoy, and `ls -A`, `scandir` and `lstat` showed both, in 3 of 20 new rules. It is now [an empty mount](../unsent-files.md#mounts-in-place-of-links). `test_a_listing_above_the_project_is_homes` shows it.
