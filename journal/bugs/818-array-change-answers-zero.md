# 818: `hold` of a large array could answer that no job changed

State: fixed.

**Found by.** Independent checking of clients' records, with the leader killed during a hold of 4,000 jobs. All were held, and the answer
was 0.

**Cause.** The change spans several writes, and its caller's answer is only in the last. The next leader finishes it, and takes the repeat
for a new change. By reading, a `cancel` that is split so is not repeated after a restore.

**Fix.** A hold, release, cancellation or removal of an array knows its answer at the start, and now records it in its first write. A leader that finishes a
cancellation whose log was cut short logs the whole of it again, so a restore repeats it.

**Test.** `tests/broker_core/test_core_split_changes.py`.
