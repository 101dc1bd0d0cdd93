# 11031: an environment's versions moved unasked

State: fixed. Found by independent testing of environments.

**Seen.** A job had a newer package after the file gained a channel, after the file had rested for two weeks, or after the project moved.

**Cause.** The record of what was chosen was found by the file's path and channels, and was dropped with the unused packages.

**Fix.** It is found by the path alone, or else by what the file says, and is never dropped. A package moves only if a channel that has it is put before its own.

**Test.** `test_versions_stay_through_a_new_channel_a_long_rest_and_a_move`.
