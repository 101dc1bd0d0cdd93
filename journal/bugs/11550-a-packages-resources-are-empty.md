# 11550: `importlib.resources` found a package empty in a call

State: fixed.

**Found by** independent testing of the connectors. 0.6.0 has it too.

**Seen.** A listing of `files("model")` was empty, and a call used its defaults, though `model` was among the inputs.

**Cause.** Our loader had no reader of resources, and Python then makes up an empty one.

**Fix.** It reads the job's copy of the package if that has every name that home's has. Otherwise it gives home's path, where a look [fails the call](11028-files-beside-a-module.md).

**Test.** `test_a_call_gives_what_it_would_at_home[resources of a package]`.
