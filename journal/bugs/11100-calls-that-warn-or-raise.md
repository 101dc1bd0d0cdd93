# 11100: a call that warned failed, and one that raised crashed its job

State: fixed. Found by an independent check of the fix of 11028.

**Seen.** With the script beside one of its modules, any traceback or warning of a script's function ended in "The job has no script.py".

**Cause.** Python looks for a frame's file to quote it, and the guard of [11028](11028-files-beside-a-module.md) excused only the modules that were sent. No test had a script's function raise beside a module.

**Fix.** Looks at the script, at entries of `sys.path`, and those by `linecache` and `inspect` are passed over.

**Cost.** A call that would only have computed what a file beside its module caches still fails, as nothing tells that from one that would go on with defaults.

**Test.** `test_a_call_gives_what_it_would_at_home[warning and traceback beside a module]`.
