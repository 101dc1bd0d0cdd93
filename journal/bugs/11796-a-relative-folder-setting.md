# 11796: `tempfile.tempdir = "scratch"` failed calls

State: fixed before any release. It came with the fix of [11201](11201-libraries-state-does-not-travel.md).

**Found by** independent testing of the clients' fixes.

**Seen.** Each call that made a temporary file raised `FileNotFoundError`.

**Cause.** The setting travelled, and its folder did not.

**Fix.** No assigned text travels. See [11795](11795-a-scripts-key-goes-to-hosts.md).

**Test.** `test_a_call_gives_what_it_would_at_home[settings of libraries]`.
