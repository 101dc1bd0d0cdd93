# 11460, 11461, 11462: a call that used its inputs' paths at home succeeded with a wrong value

State: fixed before any release. They came with the fix of [11028](11028-files-beside-a-module.md). Found by an independent check of that fix.

| Bug | Seen |
|---|---|
| 11460 | A call listed an input and gave the paths to `grep`, which found no such files. It counted 0 in place of 3. |
| 11461 | A listing lacked a file that the call had made, or had one that it had deleted. A file that it wrote under /tmp read as before. |
| 11462 | `glob("../*")` in an input found nothing, and one input resolved to two paths. |

**Cause.** Python was told that whole folders lay at home's paths. Other programs, changes and comparisons of paths saw that they did not. The listing used to be what stopped such calls.

**Fix.** Only reading a file and asking after it are led to the job's copy. A listing, a search or a change by such a path fails the call, even if it catches the error. So does starting a program after such a read, since the path could reach that in any way.

**Not chosen.** Mending each case, or looking for the paths in a program's arguments. Each path that a listing hands out can be compared or passed on in ways that nothing sees.

**Cost.** Listings by those paths fail aloud again, as in 0.6.0. A call that reads by such a path cannot start a program, even one that has no use for it. Compiled code that is given the path still finds nothing ([7610](7610-programs-that-fail-aloud.md)).

**Test.** `test_a_call_gives_what_it_would_at_home[other uses of paths at home]`.
