# 205: sending a conda environment corrupted programs compiled into it

State: fixed.

**Found by.** Independent testing with real programs. A gfortran program printed 250 for 0.25, and a C program read the wrong table. Both
succeeded.

**Cause.** The environment's folder was replaced as conda does it: the rest of the C string moves left, and NULs pad its end. That is safe
for conda's own packages, which were built for it. In other programs code points into the middle of such a run of bytes. Fortran's constants
have no NUL between them, and a linker stores a short string as the tail of a long one.

**Fix.** No byte moves. The new name is padded with slashes to the old one's length (`files/programs.py`).

**Wrong turns.** Padding alone is not enough. In an environment called `solver`, the mode `"r"` of an `fopen` may be the last letter of the
folder's name, and would become a slash. So in programs that conda did not install, the name keeps its last word, `/software/////solver`,
and that is a folder of links to its neighbours. One link to `.` would have been less code, but makes a loop for whoever walks `/software`.
Leaving programs untouched and making the old path exist in the sandbox is the only sure way, but that path may lie in `/usr`, `/work` or
`/data`.

**Twins.** Only the first megabytes of a file were searched for a NUL, so a script that carried an archive was shifted as text. A Fortran
path that followed a letter was not replaced at all.

**What remains.** A string that begins inside the folder's path, before its last word, still changes with it.

**Cost.** Paths that compiled programs print have extra slashes. A new upload of an environment does not share its changed files with an
earlier one.

**Test.** `tests/files/test_environments.py`.
