# 2755: a kill from outside failed a job that had been saved since its last

State: fixed.

**Found by** seed 43000609 of the fault simulation, with `--networks --streams --crowd`, against rule 12.

**Cause.** After a doubted exit, a job's faults are kept until it has run well past that point. Earlier kills were kept with them, and the next kill counted as a repeat.

**Fix.** Only kills with no save since count.

**Test.** `test_it_does_so_even_if_it_comes_too_soon_to_forgive_an_exit` in `tests/broker_core/test_core_changes.py`.
