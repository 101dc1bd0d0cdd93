# 7601: a job wrote over its input as it read the Snakefile, or imported a module, again

State: fixed. Found by independent testing of connectors.

**Seen.** A Snakefile records its random seed in a file. Each job recorded another, and used that.

**Fix** (`client/sent_files.py`). While that code runs, a sent file is copied aside before Python empties, extends, replaces or removes it, and is put back afterwards. Its paths are moved if the job's version names the job's folder, and one that is still open stays the job's.

**Left.** A program that such code starts is not seen. See [5606](5606-tool-ignores-unsent-settings.md).

**Cost.** One walk of the job's folder.

**Test.** `test_what_the_snakefile_sets_up_is_as_at_home`.
