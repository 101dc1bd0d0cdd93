# 2404: a hidden exit 85 was excused by the next program's call

State: fixed, by reading. No release had it.

**Found by** the test of hidden exits, which failed once on a busy machine: `./timed; fallocate ...` succeeded. It was not reproduced.

**Likely cause.** A signal called the exit off, and process 1 heard of that late. The shell had by then forked its next child, which still had the shell's handlers.
So that child's `fallocate` passed for a repeat of the call that was called off.

**Fix.** A call counts as a repeat only if its process still catches the same signals, which executing a program resets.
