# 914: a fetched checkpoint made a fresh job's log begin with the old job's lines

State: fixed.

**Found by** independent testing of the clients.

**Cause.** `fetch --checkpoint` gives `.tidepool-tee` too, `submit` sent it as an input, and the host believed it.

**Fix.** A job that starts from its inputs drops that list.

**Cost.** Whoever resumes by hand from fetched files needs `tee -a`, as anywhere. `rerun --resume` is unchanged.

**Test.** `test_a_list_of_logs_among_the_inputs_is_not_believed` in `tests/runtime/test_logs.py`.
