# 1053: `safe_point()` left what a Fortran extension had printed to a log

State: fixed.

**Found by** independent testing of ordinary jobs. `python3 p.py >>log` kept 43 lines of 60 after a restore.

**Cause.** gfortran buffers its stdout if that is a file, and only jobs with restart files had this turned off.

**Fix.** Every job gets `GFORTRAN_UNBUFFERED_PRECONNECTED`. Calling the library's flush would mean finding each copy that a wheel has brought under a name of its own.

**Cost.** A write for each line that such a program prints to a file, as it makes for a pipe anyway.

**Test.** The last of `tests/runtime/test_flushing.py`.
