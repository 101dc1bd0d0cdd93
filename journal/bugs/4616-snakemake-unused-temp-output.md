# 4616: Snakemake crashed on a `temp()` output that no rule reads

State: fixed. Found by independent testing of connectors.

**Cause.** The job deleted it, and the submitter waited for it.

**Fix.** A single job runs with `--notemp`, so the file comes home and is deleted there, at the cost of its transfer.

**Test.** The rule `cut`, in the first test of [4601](4601-snakemake-destroys-files.md).
