# 7603: a module's variable that held an open file was as on import

State: fixed. Found by independent testing of connectors.

**Seen.** A temperature of 300 was 1 in the call, as the same settings held a log. An SQLite table in memory was empty.

**Fix** (`arrival.Unsent`). The job's own value gets each part that can travel, and its connection gets the database.

**Weighed.** Failing on any part that cannot travel would break a connection that is opened lazily, so such a part stays the job's own.

Slots and lists count as parts too, and a key that the caller has deleted goes. Beyond 20 parts that cannot travel, texts and numbers still do.

**Left by that.** An object with methods whose connection the job has yet to open keeps its own flags and keys. Sending them broke lazy stores (7615). Beyond those 20 parts, other values are as on import. The case is `[flag beside a connection]`.

**Cost.** The database is sent with each function.

**Test.** `test_a_call_gives_what_it_would_at_home`.

**Ended by [comparing](../executor-compares.md).** Nothing is mended in part. A variable that differs and cannot be pickled fails the calls that use it.
