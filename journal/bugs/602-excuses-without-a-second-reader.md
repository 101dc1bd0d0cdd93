# 602: some of the history checker's excuses have had no second reader

State: open.

**Found by.** A review of the checks.

**Cause.** 902d70e and 793bab7 added excuses to the check of P1, and 6b71bd0 to the simulation's oracle. `drills/history/saved.py` still
says that it has one.

**To try.** Nothing has been tried.

**Test.** None, as it is a matter of reading.
