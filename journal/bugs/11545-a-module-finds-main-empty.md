# 11545: a module found `__main__` empty

State: fixed.

**Found by** independent testing of the connectors, beside `ProcessPoolExecutor`. 0.6.0 has it too.

**Seen.** `getattr(__main__, "SCALE", 1)` in a module gave 1, and not the script's 4.

**Cause.** The script's variables were sent only for the script's own functions.

**Fix.** All are sent if one of the call's modules imports `__main__`, or names it other than in a comparison.

**Cost.** Such a module's calls carry all of the script's data.

**Test.** `test_a_call_gives_what_it_would_at_home[module that reads the script]`.
