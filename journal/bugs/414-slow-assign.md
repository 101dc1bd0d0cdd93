# 414: a controller dropped its broker for ever if its jobs were slow to arrive

State: fixed.

**Found by** independent testing of the controller. After a restart, 24 jobs with large environments took over 2.5 s to cross a thin link, and the controller
started over each time.

**Cause.** Only a whole frame counted as life, and one `Assign` holds all of a campus's jobs.

**Fix.** Any byte counts, at both ends of that connection. Splitting the message was rejected: older controllers could not read it, and an ordinary frame also
takes over 2 s on a thin enough link. Three other limits would have ended the same message, and no longer do: a controller takes a frame of any size from a
broker, one large message does not count as a full queue, and a slow write has no deadline where beats judge the peer. Those three were found by reading, and
have no test.

**Cost.** One more call for each read on that connection.

**Test.** `tests/server/test_slow_leader_link.py`.
