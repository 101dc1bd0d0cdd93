# 6502: a job's earlier export kept its next one out of the vault

State: fixed.

**Found by** independent testing of 0.5.0. `fetch --checkpoint` and `rerun --resume` failed if the quota had no room for both.

**Cause.** The earlier one is let go only once the later one is whole.

**Fix.** The later one is admitted against the room that the earlier will free.

**Test.** The last of `tests/broker_core/test_core_exports.py`.

**Cost.** A user can be over her quota while that upload lasts.
