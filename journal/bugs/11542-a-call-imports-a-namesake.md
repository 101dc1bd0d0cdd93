# 11542: a call imported the caller's namesake of a module

State: fixed.

**Found by** independent testing of the connectors, beside `ProcessPoolExecutor`. 0.6.0 has it too.

**Seen.** A call put `v2` first on `sys.path`, or wrote `params.py`, and imported. It got the text that lay beside the script.

**Cause.** The sent texts were served before any folder was looked at.

**Fix.** A folder that the call has put first goes before them, and so does the module's own file once the call has written it. If that folder lacks the module in the job and has it at home, the call fails and names it, as in [11028](11028-files-beside-a-module.md).

**Test.** `test_a_call_gives_what_it_would_at_home[namesakes of a module]`.
