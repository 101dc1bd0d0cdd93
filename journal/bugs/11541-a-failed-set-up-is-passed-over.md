# 11541: a module's failed set-up of a library was passed over

State: fixed.

**Found by** independent testing of the connectors, beside `ProcessPoolExecutor`. 0.6.0 has it too.

**Seen.** A module's `configure()` read a file beside it and registered a dialect of `csv`. In the job that failed, and calls split their lines at the wrong character.

**Cause.** A statement that fails in the job is passed over, since what it made arrives as state. It was fatal only if it was itself a call of a library.

**Fix.** It is fatal too if any statement within it, or in the user's functions that it names, calls a library for no value or assigns in one (`client/executor/job/setting_up.py`). Libraries whose settings travel, and plain work on files, are spared. `csv`'s now do.

**Cost.** Such a module now fails its calls even if that line would have changed no answer. The error names the line.

**Test.** `test_a_call_gives_what_it_would_at_home[set-up that fails in the job]`.
