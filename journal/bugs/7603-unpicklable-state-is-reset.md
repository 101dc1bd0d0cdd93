# 7603: a module's variable that held an open file was as on import

State: fixed. Found by independent testing of connectors.

**Seen.** A temperature of 300 was 1 in the call, as the same settings held a log. An SQLite table in memory was empty.

**Fix** (`arrival.Unsent`). The job's own value gets each part that can travel, and its connection gets the database.

**Weighed.** Failing on any part that cannot travel would break a connection that is opened lazily, so such a part stays the job's own.

**Cost.** The database is sent with each function.

**Test.** `test_a_call_gives_what_it_would_at_home`.
