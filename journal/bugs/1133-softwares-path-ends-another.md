# 1133: a path that ends in the software's whole path can be rewritten

State: fixed.

**Found by** reading the code, and shown by packing a venv that was made at `/opt/env`. `${HOME}/opt/env` in one of its scripts is sent as `${HOME}/software`. By reading, in a compiled program of a conda environment the path is replaced whatever comes before it.

**Cause.** The text does not say what a variable holds. libtool writes `${wl}/opt/env/lib` for a flag and the real path, and in Fortran's constants the real path may follow any letter ([205](205-conda-rewrite-corrupts-programs.md)).

**Why it stayed.** The two cases can be the same bytes, so no rule on the text tells them apart. The rule of [1131](1131-top-level-software-rewrites-other-paths.md), if used for longer paths, leaves `${wl}/opt/env/lib` pointing nowhere. For those the real path
is the likelier meaning.

**Test.** An expected failure in `tests/files/test_environments.py`.

## In 0.5.0

The wrong guess was that the text must change at all. No file is rewritten now: the job finds a link at the path where its software was made (`host/runtime/software_links.py`).

**Test.** `tests/files/test_environments.py`.
