# 2301: an update of packages fails a program that checks its installed files

State: partly fixed.

**Found by** a rolling upgrade. A program stood in for a JVM, whose helper for starting programs refuses a JVM of another version. It failed on the upgraded host, went to a lab that was upgraded next, and the second failure was taken for its own.

**Cause.** A job sees the host's `/usr`. A [snapshot](../snapshot-platforms.md#the-hosts-files) keeps only the files that are open or mapped, so the old program meets the new files on every upgraded host. A job of files starts the new program, but may meet a second upgrade.

**Fix.** Java is told to start programs by `fork`, without that helper. Libraries that a job already has are kept.

**Still open.** Any other program that fails when its package is replaced under it, as it would on a machine of its own. A job's own `software` is never updated. Carrying every file of each package in use would cure it, and has not been built.

**Test.** An expected failure in `tests/snapshot/test_host_files.py`, and Java's in `tests/snapshot/test_snapshot_programs.py`.
