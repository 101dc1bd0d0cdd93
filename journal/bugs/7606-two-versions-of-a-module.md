# 7606: a call mixed two versions of an edited module

State: partly fixed. Found by independent testing of connectors.

**Seen.** It returned 20, where the old code gives 2 and the new -20.

**Cause.** The job imported today's file, and then got the old functions.

**Fix.** A class loses what the caller's lacks, and a module's text is that of its first sending until it is reloaded.

**Left.** An edit before the first call can still change a class's bases. Python keeps no copy of the text that it imported.

**Test.** `test_a_call_gives_what_it_would_at_home`.
