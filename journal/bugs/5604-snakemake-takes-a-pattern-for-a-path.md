# 5604: a Snakemake job took `/chr1/` for a path of its host

State: fixed. Found by independent testing of connectors.

**Seen.** With `CHROM=chr2`, a param `/{CHROM}/` gave the rows of the default, chr1. A `source_path` input failed if the user's cache was under `/work`.

**Cause.** The fix of 4602 kept the job's own value wherever two differed only in what looks like an absolute path.

**Fix.** Each such word is judged by fact: the job's is kept only if it, or its folder, exists on the host, and the submitter's does not. It costs nothing.

**Test.** `tests/cli/test_snakemake.py::test_no_value_falls_back_to_its_default_in_the_job`.
