# 810: messages between MPI ranks are lost at a restore

State: open.

**Found by.** Independent testing of MPI. Each rank saved its own state and offered, and the job succeeded with 386 of 400 frames. `check`
catches it.

**Cause.** A safe point needs each worker to be at some offer, and the host cannot see a message that one has sent and another has not
received.

**To try.** Nothing has been tried. Ranks under a launcher could be required to have made equally many offers.

**Test.** `tests/runtime/test_ranks.py`.
