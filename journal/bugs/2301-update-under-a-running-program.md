# 2301: an update of packages fails a program that checks its installed files

State: partly fixed.

**Found by** a rolling upgrade. A program stood in for a JVM, whose helper for starting programs refuses a JVM of another version. It failed on the upgraded host, went to a lab that was upgraded next, and the second failure was taken for its own.

**Cause.** A job sees the host's `/usr`. A [snapshot](../snapshot-platforms.md#the-hosts-files) keeps only the files that are open or mapped, so the old program meets the new files on every upgraded host. A job of files starts the new program, but may meet a second upgrade.

**Fix.** Java is told to start programs by `fork`, without that helper. Libraries that a job already has are kept.

Looking for its kind found three ways in which an update hurt a job more than on a machine of its own:

| The update | What happened | Now |
|---|---|---|
| Removes a folder that is open or is a working directory, makes it a link, or changes its mode | The snapshot restored on no updated host. | The job gets the new host's folder, or an empty one. |
| Replaces a program that finds its files from `/proc/self/exe` | That led to a carried copy with nothing beside it. | The copy's folders get links to the host's other files. |
| Makes a link of a folder that the job once listed | Every later snapshot failed. | Its listing is dropped. |

**Still open.** A program that opens a file of its own package *after* an update, and cannot use the new one. It would fail on a machine of its own too. A job's `software` and `container` are never updated.

| Cure | Why not |
|---|---|
| Carry the whole of each source package in use | Without manuals and translations, that is 1,207 files and 55 MB for a shell and Python, 1,598 and 66 MB for R, and 834 and 298 MB for Java. Every job would pay it at its first save. A program that the job starts later would then be new, and meet old libraries. |
| Carry them only once an update comes | The runner may be gone by then, and no other host keeps the old files. |
| Start the job again from its inputs | A job never goes back before its last save, and its output is already committed. |

**Test.** An expected failure in `tests/snapshot/test_host_files.py`, and Java's in `tests/snapshot/test_snapshot_programs.py`.

Independent testing showed it again with a Python package that no system package owns, and of which the job has no file open or mapped when it is saved. Carrying whole packages would not mend that case.

## Whole packages

[An experiment](../../experiments/whole_packages.py) asks dpkg for each package of which the job has a file open or mapped, carries its programs and libraries, and mounts those that differ at a restore. For a small Python job that is 623 files and 27 MB.

A job that read a file of such a package, before and after an update, found it the same. One that read a file of `python3-pkg-resources` did not: an interpreter closes a module once it has read it, so nothing shows that the package is in use. That is the case that was seen on a real pool, so the change was left out.
