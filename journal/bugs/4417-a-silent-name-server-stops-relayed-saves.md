# 4417: relayed saves stopped while the first of two name servers was silent

State: fixed.

**Found by** independent testing of relays.

**Cause.** The relay's name was looked up for each connection, and the lookup outlasted the meeting.

**Fix.** `net/names.py` still looks it up each time, but uses the last answer after 0.5 s. A lookup outlasts a caller that gives up.

**Test.** `tests/net/test_names.py`.

**Cost.** While lookups are slow, a server that has moved is first dialled at its old address.
