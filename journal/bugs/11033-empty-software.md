# 11033: an empty `--software` uploaded the working folder

State: fixed. Found by independent testing of the commands and connectors.

**Seen.** With an unset variable as its value, the job ran with the host's programs, and the whole folder went to the pool.

**Cause.** An empty text is `.` as a path.

**Fix.** It is refused, as is an empty `--image`, in the command, in Python and in Snakemake's settings.

**Test.** `test_empty_software_is_not_the_working_folder`.
