# 11028: a call went on without a file beside its module

State: open. The wrong answer is now a failure that names the file. Found by independent testing of connectors.

**Seen.** `ConfigParser.read` and `exists` of a path made from `__file__` found nothing, and `pkgutil.iter_modules` none of a package's modules. The call succeeded.

**Cause.** `__file__` is the caller's path, which the job lacks, and only searches of it were guarded. A package's modules come as texts, and lie in no folder.

**Fix.** A call brings the names beside its modules. If it looks at one of those by the caller's path, it fails and says to use a relative one, even if it catches the error. `pkgutil` is told of the modules.

**Second fix.** That missed files above those folders, paths that were given to a program, and any folder that the job had because `software` lies in it. Now a call also reports each path that it sought in vain below the top of the caller's folders, such as `/home/ada`, and the caller fails it if one exists there (`client/executor/job/looks.py`). No more names leave her machine. The call runs to its end first, and a path that a program only takes as a label fails it too.

**Left.** Such a call fails where it could have been right, as in [7610](7610-programs-that-fail-aloud.md). Looks by compiled code, and those of a call's worker processes that the names do not cover, are not seen. A host's tripwire would see them, but also each traceback and `resolve`, and would fail the whole batch, so it was not built. With the job's directory at the caller's path, a listing of it would lack the unsent files in silence.

**Attempt, undone.** Python's own opens, looks and listings were led to the job's copy. This bug's case then gave home's values, but [three others](11460-other-uses-of-paths-at-home.md) gave wrong ones in silence.

**Test.** `test_a_call_gives_what_it_would_at_home[files beside a module]` and the two after it. `test_a_call_finds_an_input_beside_its_module` and `test_compiled_code_does_not_go_on_without_a_file_beside_a_module` are expected failures.
