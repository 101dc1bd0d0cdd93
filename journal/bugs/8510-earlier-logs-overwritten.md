# 8510: a Snakemake job replaced earlier files in its folder of logs

State: fixed. Found by independent testing of connectors.

**Seen.** A tool that picks the next free `version_N` wrote over `version_0`, and `>>history.csv` lost its earlier lines.

**Cause.** The job found the folder empty.

**Attempt, undone.** The job got placeholders there, and both cases were right. Independent testing then found three regressions. After `chmod -R`, zeros replaced her logs. A link `latest` was a folder in the job, so the new run was written over the old. A rule could not read a log that it had just written afresh.

**Fix.** Only of the loss: a file that is replaced there is first copied into `.snakemake`, and named.

**Test.** `test_a_job_adds_to_an_earlier_log`, and the two after it.

Independent testing found that a folder which a link replaced was still deleted. It is now kept too.

**Second fix.** The folder is sent as an input, and nothing is copied into `.snakemake`. Of two jobs that change one log, the later fails. At first, two that came home at once could each find it unchanged, and a line was lost in silence, so one job's files are now checked and placed under a lock.

**Cost.** Each job is sent the whole folder, which must fit its disk.
