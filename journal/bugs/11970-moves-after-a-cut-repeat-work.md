# 11970: moves on a campus that was just cut off repeated up to 96 s

State: open, and not traced. It costs time, and no answer.

**Found by** [a real run of 11,300 jobs](../where-the-time-goes.md#the-fifth-run-at-5cfc3c84), with the fix of [11209](11209-a-move-repeats-work.md) in it.

**Seen.** Of 942 moves, 99% repeated under 5.5 s. Five repeated 41 to 96 s: jobs 435.69, 325.67, 429.50, 313.6 and 175.21. Each had been restored on shared cores at 324 to 332 s, while its campus was cut off, and left for a slot of its own at 423 s. The cut had ended at 380.

**A guess.** All five moved in the same second, from saves that were that old. The save that adopted their trials may have passed for a fresh one.

The history checker did not object, since it does not bound what a move repeats.

**No test.** The cause is not known.
