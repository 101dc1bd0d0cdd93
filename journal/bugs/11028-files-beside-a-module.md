# 11028: a call went on without a file beside its module

State: fixed for what Python reads. Compiled code and other programs are [7610](7610-programs-that-fail-aloud.md). Found by independent testing of connectors.

**Seen.** `ConfigParser.read` and `exists` of a path made from `__file__` found nothing, and `pkgutil.iter_modules` none of a package's modules. The call succeeded.

**Cause.** `__file__` is the caller's path, which the job lacks, and only searches of it were guarded. A package's modules come as texts, and lie in no folder.

**First fix.** A call brings the names beside its modules. If it looks at one of those by the caller's path, it fails and says to use a relative one, even if it catches the error. `pkgutil` is told of the modules.

**Fix.** That refused calls whose file was among the inputs. A call now also brings each input's path at home, and Python's reads of any file within one are led to the job's copy (`executor/job/home_paths.py`). The first fix still guards what was not sent.

| Not led there | Why |
|---|---|
| Listings and searches | They were at first, which gave [wrong answers](11460-other-uses-of-paths-at-home.md). |
| A folder that two inputs fill | It would differ from home's in silence. |
| Writes | They would seem to reach the caller's files. They fail. |
| The contents of a folder of over 1,000 names, given with a trailing slash | The names travel with each call. |

**Wrong turn.** The guard on searches asked whether a path exists, and was now told that it does, so `data/../*` found nothing in silence.

**Not chosen.** The job's directory at the caller's path would serve compiled code too, but another program's listing of it would lack the unsent files in silence.

**Cost.** In a call, each `open` and `stat` passes through Python code first, which was not timed.

**Tests.** `test_a_call_finds_an_input_beside_its_module`, and the cases of `test_a_call_gives_what_it_would_at_home` about paths, modules and packages.
