# 1044: `tee /dev/shm/FILE` appended

State: fixed.

**Found by** independent testing of ordinary jobs. Three cases summed 1, 4 and 10 for 1, 3 and 6, with no fault.

**Cause.** The job's `tee` runs the real one with `-a`, and itself empties only the files of which it keeps a record. It kept none under `/dev`, nor if `md5sum` failed.

**Fix.** Every regular file that is not continued is emptied, but for the job's own streams, as in `tee /dev/stderr`.

**Cost.** None.

**Test.** `test_tee_replaces_a_file_by_any_name` in `tests/runtime/test_logs.py`.
