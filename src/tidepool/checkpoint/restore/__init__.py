"""From a version to a job's `directory`, with the large files of a `standby` if there is one."""
