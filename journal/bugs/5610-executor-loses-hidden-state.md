# 5610: `Executor` loses state that no module's variable holds

State: open. Found by independent testing of the fix of 4603.

**Seen.** Of 46 programs, 33 matched a forking `ProcessPoolExecutor`, and 5609's fix was for one more. The others relied on an object behind `functools.cache`, a module imported by a computed name, members of an enum, `ABC.register`, `sys.argv`, `globals()`, or the identity of a default.

**Cause.** Modules are imported afresh and given their variables. A cache has no interface that gives its contents.

**Not tried.** Reading it through the garbage collector, which rests on one interpreter's layout.

**Test.** The expected failure in the test of [5609](5609-executor-splits-shared-objects.md).
