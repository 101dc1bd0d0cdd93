# 2107: a script with Windows line ends got no warning

State: fixed.

**Cause.** Only the command's first two words were looked at, so `bash -e run.sh` and `sh -c "exec ./run.sh"` passed.

**Fix** (`client/lint.py`). Every word of the command that names an input is judged, and so is every word of each shell script that is found so. A shell script is judged on all its lines.
Another script is judged only on its `#!` line, and only if the kernel will read that.

A script's name with a variable or a star stands for the first 200 inputs that fit it.

A name that is wholly computed, as in `./$X`, fits every table too. So it stands only for the inputs that their `#!` line or their suffix shows to be shell scripts.

**Test.** `test_windows_line_ends_are_found_only_where_they_do_harm` in `tests/client/test_job_files.py`.
