# 985: a repeated join was refused unless it repeated `--name`

State: fixed.

**Found by** independent testing of every promise.

**Cause.** The machine's default name was filled in before the folder's own was read.

**Fix.** The folder's name comes first.

**Cost.** None.

**Test.** `test_a_repeated_join_changes_only_the_settings_that_it_names` in `tests/deploy/test_real_deployment.py`.
