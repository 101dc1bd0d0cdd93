# 11028: a call went on without a file beside its module

State: fixed. Found by independent testing of connectors.

**Seen.** `ConfigParser.read` and `exists` of a path made from `__file__` found nothing, and `pkgutil.iter_modules` none of a package's modules. The call succeeded.

**Cause.** `__file__` is the caller's path, which the job lacks, and only searches of it were guarded. A package's modules come as texts, and lie in no folder.

**Fix.** A call brings the names beside its modules. If it looks at one of those by the caller's path, it fails and says to use a relative one, even if it catches the error. `pkgutil` is told of the modules.

**Cost.** Such a call fails where it could have been right, which is [7610](7610-programs-that-fail-aloud.md). Looks by compiled code are not seen.

**Test.** `test_a_call_gives_what_it_would_at_home[files beside a module]` and `[modules of a package]`.
