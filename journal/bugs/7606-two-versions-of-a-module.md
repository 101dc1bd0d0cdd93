# 7606: a call mixed two versions of an edited module

State: fixed. Found by independent testing of connectors.

**Seen.** It returned 20, where the old code gives 2 and the new -20.

**Cause.** The job imported today's file, and then got the old functions.

**First fix.** A class loses what the caller's lacks, and a module's text is that of its first sending until it is reloaded.

A class whose bases differ from the caller's is defined again with hers.

**Left by that.** After an edit before the first call, the job still runs the new statements, which may set a library up otherwise. Python keeps no copy of the text that it imported. The case is `[edited statement]`.

**Test.** `test_a_call_gives_what_it_would_at_home`.

**Ended by [comparing](../executor-compares.md).** A module whose file has changed since its import is refused until it is reloaded.
