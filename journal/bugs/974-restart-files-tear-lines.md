# 974: with `restart_files`, workers' lines were torn

State: fixed by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by** independent testing of the fix of [220](220-buffered-output-lost.md) and [841](841-unbuffered-print-cut-short.md). 1,907 of 2,000 lines were mixed.

**Cause.** Under `PYTHONUNBUFFERED` each word of a `print` is a write of its own.

**Fix.** A Python that is forked, or that `multiprocessing` spawns, writes whole lines.

**Still open** for Pythons that a script starts side by side. Writing by lines everywhere would lose the `print("saving", end="")` before a restart file.

**Tried:** a `print` that joins its words. `numba` and `pickle` took it, against the first guess. But as a class's attribute it printed `self` too, it was no builtin to `inspect`, and it adds a frame for whatever looks at its caller.
That would change every Python job with restart files, for the few that share a stdout. Nothing below `print` will do: a stream gets the same calls from `print(a, b)` as from `print(a, end=" ")` before a save and `print(b)` after it.

**Wrong turns, found by independent testing of this fix.** It also buffered the workers of `python3 -u`, which lost half lines with no fault. It now acts only where the host turned buffering off.
That test took any word with a dash and a u for the option, such as a script's own `-num`, or `-Wignore::ResourceWarning`. It now reads Python's options in order.

**Cost.** Half a line that such a worker has printed is not in a checkpoint.

**Test.** `tests/runtime/test_guest_side_effects.py`.
