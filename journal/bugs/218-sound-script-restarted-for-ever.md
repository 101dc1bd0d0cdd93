# 218: a sound script with restart files was restarted for ever

State: fixed by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by** [the journal](../hidden-exits.md) and independent testing of the runtime. A script that appended to a log beside brief commands never ended, and the pool's own checkpoint had the same effect. `submit` refused the manual's remedy.

**Cause.** A signal can call off a held call, and nobody sees which call it was. If any process ended about then, it might have been an exit with 85.

**Fix.** An exit that fails always crashes, and [the kernel's witness](201-signal-for-one-process.md) sees each crash. So the doubt counts only if that start has had one. `env` may now set `TIDEPOOL_OWN_85` and `TIDEPOOL_UNBUFFERED`.

**Open.** An agent without that witness doubts as before. The process connector would show it crashes from Linux 6.6 on, but not whose they were once the parent has gone. It was not built.
A program that takes SIGSEGV in its ordinary work, as Java does, is also still doubted.

**Cost.** None beyond the witness's.

**Tests.** The last two of `tests/runtime/test_strangers_signals.py`, of which one is an expected failure, and the last of `test_service_witness.py`.
