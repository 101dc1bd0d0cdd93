# 1040: a sound job failed that sorted a log which it had just flushed

State: fixed.

**Found by** independent testing of the repairs of [900](900-script-empties-the-log-that-it-appends-to.md), which caused it. `python3 p.py >>log || exit; sort -u -o log log` failed after exit 85.

**Cause.** A rework was believed only if a look had found the log grown and unread. A buffered program grows it milliseconds before the read.

**Fix** (`safe_points/appended_logs.py`). It is also believed if a look found the saved bytes in place while output was being appended to the file, and none found them gone before the read.

**Also mended.** The copy of such a log outlived its watch. If the job rightly emptied the log after a later checkpoint, it got its old lines back.

**Cost.** None.

**Tests.** `test_nor_one_whose_program_flushes_only_just_before_that` and `test_a_log_that_was_continued_and_is_later_emptied_gets_no_lines_back`, in `tests/runtime/test_logs.py`.
