# 8510: a Snakemake job replaced earlier files in its folder of logs

State: partly fixed. Found by independent testing of connectors.

**Seen.** A tool that picks the next free `version_N` wrote over `version_0`, and `>>history.csv` lost its earlier lines.

**Cause.** The job found the folder empty.

**Attempt, undone.** The job got placeholders there, and both cases were right. Independent testing then found three regressions. After `chmod -R`, zeros replaced her logs. A link `latest` was a folder in the job, so the new run was written over the old. A rule could not read a log that it had just written afresh.

**Fix.** Only of the loss: a file that is replaced there is first copied into `.snakemake`, and named.

**Cost.** Those copies stay until she deletes them.

**Test.** The expected failure `test_a_job_adds_to_an_earlier_log`, which fails outright if the earlier log is gone.

Independent testing found that a folder which a link replaced was still deleted. It is now kept too.
