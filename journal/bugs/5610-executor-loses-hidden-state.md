# 5610: `Executor` loses state that no module's variable holds

State: fixed. Found by independent testing of the fix of 4603.

**Seen.** Of 46 programs, 33 matched a forking `ProcessPoolExecutor`, and 5609's fix was for one more. The others relied on an object behind `functools.cache`, a module imported by a computed name, members of an enum, `ABC.register`, `sys.argv`, `globals()`, or the identity of a default.

**Cause.** Modules are imported afresh and given their variables. A cache has no interface that gives its contents.

**Fix.** The garbage collector gives a cache's keys and results, and their count is checked against its table, so another layout raises and sends nothing wrong. The job fills the new cache by calling it. An entry that cannot be pickled, such as a connection, is made again. Members of enums, virtual subclasses, static methods, properties, views of dictionaries, a shared `__dict__`, `math.nan` and `sys.argv` now travel too. Code that reaches things by a computed name takes all that it could reach: the script's variables for `globals`, `eval` and `exec`, those that a text names as pandas does with `@name`, its classes for `__subclasses__`, and every imported module of the user's for `import_module`. All 46 programs now match.

**Wrong turns.** Sending all of the script's variables failed the call, since one was the `Executor` class, which no job can import. Such values now fail only a call that uses them. Looking for `eval` among a function's names would have matched `model.eval()`.

**Cost.** A large cache travels with each `submit`, as a large variable does.

**Tests.** `tests/cli/test_executor.py`: `test_a_call_has_the_state_that_no_variable_holds`, and `test_what_modules_share_at_home_they_share_in_the_job`.
