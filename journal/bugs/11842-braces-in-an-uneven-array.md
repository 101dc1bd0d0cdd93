# 11842: braces in an sbatch script's variables were taken for columns

State: fixed.

**Found by** independent testing of the clients.

**Seen.** `--export=K={x}` with `--array=1,2,5` became a job file that `submit` refused. `{index}` would have been replaced in silence.

**Cause.** An uneven array becomes a sweep, and its texts were not escaped.

**Fix.** They are, as for HTCondor's files.

**Test.** `test_braces_in_a_variable_are_no_column_of_an_uneven_array`.
