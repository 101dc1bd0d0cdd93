# 11202: a placeholder's mode and time are not home's

State: open. No fix was tried.

**Found by** independent review of 0.6.0's records, in [the design of placeholders](../unsent-files.md#the-watch). A rule ran `stat` on an unsent file of mode 640, wrote 4640, and succeeded.

**Cause.** The setuid bit and the fraction of the time are how a placeholder is known. Past [the kernel's watches](10223-rule-beside-many-files.md), an open through a hard link is also missed, if the job then deletes the file.

A file that the Snakefile reads through a program is not sent either. That was tried, and fails the job by the file's name.

**Test.** `test_an_unsent_file_has_homes_mode` in `tests/cli/test_snakemake.py` is an expected failure. The hard link has none.
