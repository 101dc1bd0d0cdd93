# 1163: the software's path was not rewritten after `:-`

State: fixed.

**Found by** independent testing of the clients. A venv's script with `CONF=${CONF:-/path/to/env/site.conf}` did not find its settings, and succeeded with another answer.

**Cause.** A `-` before the path was taken for the end of a folder's name.

**Fix.** It still is, except in `${NAME:-` and `${NAME-`.

**Cost.** None.

**Test.** `test_a_path_that_is_a_variables_default_is_renamed` in `tests/files/test_environments.py`.
