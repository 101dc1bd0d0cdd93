# 219: half a set of restart files was saved

State: fixed by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by.** Independent testing with real programs, and the journal. A job that points `last.ckpt` at each new file was restored with the
link of the step before, and printed ten steps twice. Another paused for 8 s within its first set, and was restored with one file of two.

**Cause.** Only opens, closes and renames were handed over, so a link or a removal did not call off the capture before it. And until a
program had shown its rhythm, one quiet second ended a set.

**Fix.** A link is a finished file. A removal calls off the waiting capture too, and offers a new one if the set is whole and some file of
it remains. The first sets need 30 quiet seconds, as the longest later ones do, unless the globs spell out every file.

**Wrong turns.** Counting removals among a set's files would stop the saves of a program that removes an old file only now and then.
Offering at every removal would save a program that has deleted its last restart file on its way out.

**Cost.** The first save comes up to 30 s later. Every link and removal of such a job is handed over, and a set that ends with many removals
is captured at each. If only one MPI rank removes files after a set, the others are not held there.

**Test.** `tests/runtime/test_restart_set_ends.py`.

**Still open.** A pause of over 30 s within the first set still splits it. Nothing tells that from a set of one file but waiting for the
second set, which may be hours away and can be split in the same way.
Up to the moment of any save, a program with one file a set has made the same calls as one that is about to write a second. So a rule that ever saves the first splits the second, unless the globs name the files.
