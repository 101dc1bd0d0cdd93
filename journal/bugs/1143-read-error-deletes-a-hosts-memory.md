# 1143: a read error that passed deleted a host's memory

State: fixed.

**Found by** reading the code for others like 1060, and shown by a test.

**Cause.** `host/memory.py recall` deleted a file that it could not read. `doctor` reads through it too.

**Fix.** The file stays until there is something new to write, so a later start can read it.

**Cost.** Damage is reported at each start until then. A host that a controller welcomes in the run that met the error still begins afresh, as after rot (1028). Refusing to start would bring that bug back.

**Test.** `test_it_knows_it_again_once_the_error_has_passed` in `tests/host/test_unreadable_files.py`.
