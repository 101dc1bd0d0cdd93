# 7611: a rerun of a job of 0.5.0 kept a file that was taken out of its folder

State: fixed. Found by independent testing of the upgrade.

**Cause.** 4605's fix rests on a record of which folder gave which inputs, and 0.5.0 kept none. `-i in/` with two files, and `-i in/ -i second`, left the same record. Dropping the file is right for one and wrong for the other.

**Fix.** Such a rerun is refused if it is given a folder's contents. Naming the mended files works. Clients now record inputs that came from no folder too, so that a missing record means something.

**Wrong at first.** The first refusal looked only at shared inputs, and missed the folders of an array's rows.

**What users lose.** A job that 0.5.1 submitted without any folder has no record either, and is refused needlessly. So is one whose bundle a program uploaded itself.

**Tests.** `test_a_rerun_of_an_older_releases_job_has_no_file_that_was_taken_out`, and `tests/cli/test_rerun_of_old_rows.py`.
