# 909: a script of `submit --key`, `wait` and `fetch` failed when it was run again

State: fixed.

**Found by** independent testing of the clients.

**Cause.** A fetch whose files were all in place still downloaded them into a hidden folder. That changed the folder's time, which is part of the next job's inputs, and so its key was refused.

**Fix.** Such a fetch downloads nothing.

**Weighed.** Ignoring times when a key is repeated would return the old job for inputs that `make` treats differently, so they still count, and the manual says so.

**Cost.** None.

**Test.** `test_a_script_of_submit_wait_and_fetch_can_be_run_again` in `tests/files/test_unpacking_beside_others.py`.
