# 11460, 11461, 11462: a call that used its inputs' paths at home succeeded with a wrong value

State: fixed before any release. They came with an attempt at [11028](11028-files-beside-a-module.md). Found by an independent check of that.

| Bug | Seen |
|---|---|
| 11460 | A call listed an input and gave the paths to `grep`, which found no such files. It counted 0 in place of 3. |
| 11461 | A listing lacked a file that the call had made, or had one that it had deleted. A file that it wrote under /tmp read as before. |
| 11462 | `glob("../*")` in an input found nothing, and one input resolved to two paths. |

**Cause.** Python was told that whole folders lay at home's paths. Other programs, changes and comparisons of paths saw that they did not. The listing used to be what stopped such calls.

**Fix.** The attempt was undone, so these calls fail aloud again, and the one that writes under /tmp is right. 11028 is open again.

**Tried first.** Leading only reads of files, and failing a call that lists or changes an input by such a path, or starts a program after such a read. All three cases then failed aloud. But that still imitates home in part, compiled code still sees the difference, and nobody had checked it independently. It is kept as `experiments/home_paths.patch`.

**Test.** `test_a_call_gives_what_it_would_at_home[other uses of paths at home]`.
