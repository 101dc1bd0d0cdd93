# 1053: `safe_point()` left what a Fortran extension had printed to a log

State: fixed.

**Found by** independent testing of ordinary jobs. `python3 p.py >>log` kept 43 lines of 60 after a restore.

**Cause.** gfortran buffers its stdout if that is a file, and only jobs with restart files had this turned off.

**Fix.** `safe_point()` flushes stdout and stderr in each copy of that library which the process has loaded, if they are files.

**Wrong turn, found by independent testing of this fix.** Setting the variable for every job mixed the records of programs that append side by side, and stopped the saves of one with a banner behind `>out`.

The flush stops those saves too. Flushing only logs that are appended to kept them, but further testing showed that a job which prints its steps behind `>log` was then saved with an empty log, and lost them. So the banner's job goes unsaved, as one in C does ([228](228-ordinary-jobs-never-saved.md)).
The flush also hung a job whose `print *, f(i)` offered inside `f`, as the unit was locked. The flush now runs on a thread, and is awaited for 2 s. In 0.5.0 the offer was then made anyway, and independent testing of jobs' ends lost lines so. Now no offer is made, and stderr says why once.

**Cost.** Those 2 s at the first such offer, and 0.1 s at later ones. A job that offers only there is never saved. A read of the process's mappings at each save, and otherwise at most once a second.

**Test.** `test_and_what_a_fortran_extension_has_printed_to_a_log` and the next two, in `tests/runtime/test_flushing.py`.
