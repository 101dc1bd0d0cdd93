# 11205: a Snakemake job learns the names of its submitter's files

State: fixed for keys, and open for names.

**Found by** independent review of 0.6.0's records, in [the design of placeholders](../unsent-files.md#left).

**Cause.** A use of an unsent file is noticed by a placeholder of its name. So a job, and its host's administrator, get the names in scratch, in the folders above the rule's files and in each folder of `/`. Storage plugins' settings reached the job too, keys included.

**Fix for keys.** A plugin's variable whose name ends in `key`, `secret`, `token`, `password` or the like is sent as `withheld`, since a job reaches no storage but a plugin may insist on a value. Keys that the Snakefile holds, or declares in `envvars`, still go.

**Attempt at names.** We left scratch out of the job. The expected failure then passed, and the rules of `test_nor_without_one_in_scratch_a_system_folder_or_one_that_is_not_listed` were no longer stopped for their files in `/dev/shm`. A job can be failed for a name only if it has the name, or its looks are reported. Only [a cover](../unsent-files.md#folders-that-cannot-be-listed) does that, and a job cannot write in one, as it must in scratch. Undone.

**Tests.** `test_files_in_storage_pass_through_the_submitter_who_keeps_her_keys`. `test_a_job_does_not_learn_the_names_in_scratch` in `tests/cli/test_snakemake.py` is an expected failure.
