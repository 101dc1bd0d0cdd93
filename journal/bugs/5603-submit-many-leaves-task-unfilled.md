# 5603: `submit_many` left `{task}` unfilled

State: fixed. Found by independent reading of the client.

**Cause.** Only `submit` made the table that fills `{task}` in an array's results.

**Fix.** Both complete a spec in the same way. Such a spec costs one upload.

**Test.** `tests/api/test_what_is_sent.py::test_submit_many_fills_in_the_task_as_submit_does`.
