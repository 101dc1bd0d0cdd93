# 5607: `fetch ARRAY` said "Nothing was changed" after writing other jobs' folders

State: fixed. Found by independent testing of the client.

**Cause.** The refusal is of one job's folder, and was worded as if it were the command's.

**Fix.** It says that nothing was changed in that folder. Only words change, so there is no new test.
