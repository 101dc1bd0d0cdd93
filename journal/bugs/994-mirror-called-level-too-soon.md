# 994: the second of two brokers was called level while its mirror lacked jobs

State: fixed.

**Found by** `test_the_first_of_two_brokers_goes_on_alone_and_says_so`, which lost three of four jobs once, at a load of 100. It wipes the first broker as soon as both say what `brokers --wait` waits for.

**Cause.** Just after a pause, three answers were out of date together. The second broker said `ready`, as the last step that it had heard said that it was level. Its vault had caught up, being another process with its own connections. And the leader named a mirror as lagging only if that broker's report had come, so as to spare brokers from before 0.4.0, which keep none. Silence so passed for an old release.

**Fix.** Only a report that shows an old release spares a broker. Reading the code showed a second gap: a mirror counted as level once new writes waited for it, while earlier ones could still be on their way. The leader now notes the last write that did not wait for each mirror, and calls it level only when it has that one.

**Cost.** None.

**Test.** `tests/server/test_mirror_level.py`. One test stops the broker's process and leaves its vault running.
