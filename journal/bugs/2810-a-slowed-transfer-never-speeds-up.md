# 2810: a transfer that another campus slowed never speeds up

State: fixed.

**Found by** the fault simulation, in seed 203 of `--restricted --crowd --streams`. An unbound job's repair went at 8 KB/s for 600 s over idle links, and its saves waited behind it.

**Cause.** The far campus lifts its limit only on a booking that it remembers having slowed. Its controller was replaced, and the new one gave the full rate without a word. The sender kept the old limit.

**Fix.** An order that is slower than it wants to be counts as slowed, so the limit is lifted by whoever has the campus now.

**Test.** `tests/site/test_site_lasting_troubles.py`.
