# 11202: a placeholder's mode and time are not home's

State: open. An attempt failed.

**Found by** independent review of 0.6.0's records, in [the design of placeholders](../unsent-files.md#the-watch). A rule ran `stat` on an unsent file of mode 640, wrote 4640, and succeeded.

**Cause.** The setuid bit and the fraction of the time are how a placeholder is known. Past [the kernel's watches](10223-rule-beside-many-files.md), an open through a hard link is also missed, if the job then deletes the file.

A file that the Snakefile reads through a program is not sent either. That was tried, and fails the job by the file's name.

**Attempt.** We left the setuid bit out, and took any change after an open for an overwrite unless the file still had a hole. In `tests/snapshot/test_unsent_files.py`, a job that appended to a placeholder and then emptied it passed unseen, with either kind of watch. Without the bit, `>` and `>>` give the same events, and the file may have changed again before the host looks. Folders' watches also had to hear writes again, which brought back part of 10223. That trades a wrong mode for wrong contents, so it was undone.

**Test.** `test_an_unsent_file_has_homes_mode` in `tests/cli/test_snakemake.py` is an expected failure. The hard link has none.
