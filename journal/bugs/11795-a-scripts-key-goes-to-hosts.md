# 11795: a key that a script gave a library went to the hosts

State: fixed before any release. It came with the fix of [11201](11201-libraries-state-does-not-travel.md).

**Found by** independent testing of the clients' fixes.

**Seen.** After `service.api_key = ...`, the key lay in every job's archive.

**Cause.** Every text that the script assigned in a library was sent.

**Fix.** Only numbers, switches and `None` are.

**Not chosen.** Telling a key by its name, or by whether the call names the library. Both are guesses.

**Cost.** A setting that is a text stays at home, as in 0.6.0. That is part of 11201.

**Test.** `test_a_call_gives_what_it_would_at_home[settings of libraries]`.
