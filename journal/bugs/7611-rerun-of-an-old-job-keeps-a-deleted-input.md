# 7611: a rerun of a job of 0.5.0 keeps a file that was taken out of its folder

State: open. Found by independent testing of the upgrade.

**Cause.** 4605's fix rests on a record of which folder gave which inputs, and 0.5.0 kept none.

**Why nothing can mend it.** `-i in/` with two files, and `-i in/ -i second`, left the same record. Dropping the file is right for one and wrong for the other. Refusing both would refuse every rerun with a folder that 0.5.0's manual allowed. So such a job keeps that release's rule, and the changelog says so.

**Test.** The expected failure `test_a_rerun_of_an_older_releases_job_has_no_file_that_was_taken_out`.
