# 3004: a checkpoint left one of `recvmmsg`'s messages short

State: fixed.

**Found by** `tests/snapshot/test_snapshot_calls.py`, twice in about twenty runs on busy cores: once under dumps, and once under the freezes of `files`.

**Cause.** With `MSG_WAITALL` on a stream, a stop ends the message in hand. The kernel then goes on to the next, and puts there whatever has just come. The mender finished only the last message that the call counted.
No byte was lost, but the program found an earlier message short.

**Fix.** The mender first moves the later messages' bytes up, and lowers the count if one is left empty.

| Four messages a call, from a writer that never rests, under constant freezes | Calls | With a short message |
|---|--:|--:|
| Before | 6,769 | 947 |
| After | 5,548 | 0 |

**Test.** `tests/runtime/test_cut_messages.py`.

## With control data

Such messages were at first left alone, so one could still be short under `SO_PASSCRED`. Now only descriptors or another sender count as a message's natural end.

**Cost.** If either comes later in the same call than a message that was cut, the job goes back to its checkpoint. Linux does not say which byte descriptors came with.
