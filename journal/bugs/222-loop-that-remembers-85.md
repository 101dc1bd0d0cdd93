# 222: a sound script that deals with exit 85 in its own way fails

State: open. No fix was tried.

**Found by** [the journal](../hidden-exits.md), and shown by independent testing of the runtime. A loop over cases that passes 85 on at its end fails, and so does a script that answers 85 with other arguments. A very brief restart can be missed too.

**Cause.** They look like a script that builds on half-done work, and the host takes the safe side. `TIDEPOOL_OWN_85=1`, which `env` may now set, lets them finish.

**Tests.** Two expected failures in `tests/runtime/test_known_gaps.py`. The brief restart is a race, and has none.
