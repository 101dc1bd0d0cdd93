# 2314: the web page misled

State: fixed.

| It | Now |
|---|---|
| Listed six risks, with no sign of more | It counts the rest. |
| Showed an array with nothing saved like any other | The survey counts each array's unsaved jobs. Counting in `status` would cost a pass over the array at each poll. |
| Said "by its owner" of what an administrator had held or cancelled | The words say who. The reason's code is unchanged, since programs match on it. |
| Said "Nothing on stdout" when the runner did not answer | The live tail says whether a runner answered. |
| Said so too when a failed job's traceback was on stderr | Such a job opens on stderr. |
| Did not show a dead broker or controller | It names the servers that the leader does not hear. |
| Took a commented-out token from a client file | It skips comments. |
| Had reasons off the edge of a phone | Rows that have a note wrap. |

**Tests.** `tests/web/test_page_does_not_mislead.py` and `tests/api/test_who_stopped_a_job.py`.
