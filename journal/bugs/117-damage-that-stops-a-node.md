# 117: three kinds of damage stop or silence a node

State: fixed.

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

`promises-flips` then passed.

**The report.** One job's copy takes 184 bytes, so 8 MiB held those of about 45,000 jobs. A controller now takes 32 MiB, and a host refuses copies of a 50,001st job as a full disk would.
Receipts ([867](867-unsaved-jobs-pile-up-receipts.md)) would need about 200 unsaved jobs on one host, or 140 beside that many copies. A greeting in parts was weighed, but the controller must hold all of it before it may believe that anything is absent, so that bounds nothing more.
The cost is that a host can make its controller hold four times as much. The tests are near the end of `tests/host/test_host_core.py`.

**Left open in 0.4.0:** SIGBUS ends the agent like any crash, and the service starts it again. Python cannot catch it, and tables that are not mapped would make an agent's memory grow with its jobs' states, past what its owner lends.
The expected failure is `tests/checkpoint/test_copy_unreadable_tables.py`.

## In 0.5.0

Python cannot catch SIGBUS, but the native module can. An unreadable page of a table now counts as lost, as after a failed write (`checkpoint/tables/read_errors.py`). The test is `tests/checkpoint/test_copy_unreadable_tables.py`.
