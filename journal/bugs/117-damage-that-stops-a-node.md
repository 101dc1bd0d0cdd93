# 117: three kinds of damage stop or silence a node

State: partly fixed.

**Found by.** Reading the code, and the manual.

**Cause.** A node's settings and keys were stored once. A read error under a mapped table is SIGBUS. A host's report of over 8 MiB is refused
whole, each time.

**Fix.** `credentials/spares.jsonl` has a second copy of the settings and keys, which a node renews at its start and every hour. A file
is put back from it if it differs although its change time does not, or if it is a key that differs by one bit.

**Wrong turns.** One bit cannot decide for the settings, since `slots = 2` and `slots = 3` are that close. There it counts only if the file is
invalid, and the change is not from one digit to another. A change time is trusted only once it is 2 s old, as two edits can share one.

The first second copy made `promises-flips` worse. It had one checksum, so a flip in it lost all of it, and the node then kept the damaged key as its spare, and
put that back over the sound one. It also kept settings that were invalid. The file now has its line three times and is read by a vote on each bit, and invalid settings are never kept.
The same drill then showed a running broker's vault end on a certificate that was no longer text, or load one that no peer would accept. A node now verifies a changed certificate before it uses it.

**Test.** `tests/host/test_spare_keys.py`. The test that a node refuses a damaged certificate now removes the second copy first.

`promises-flips` then passed. **Still open:** SIGBUS ends the agent like any crash, and the service starts it again. Avoiding it needs tables that are not mapped. One job's
copy takes 184 bytes of a report, so 8 MiB needs copies of about 45,000 jobs on one host. The first was not reproduced. The second, which is also what is left of [867](867-unsaved-jobs-pile-up-receipts.md), has an expected failure in `tests/host/test_host_core.py`.
