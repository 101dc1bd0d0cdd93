# 815: `tidepool.guest` could not be imported by an older Python

State: partly fixed.

**Found by.** Independent testing of conda environments, with Python 3.8 and 3.7.

**Cause.** Its annotations were evaluated, and subscript classes that 3.8 cannot. It also uses `:=` and native thread ids, which 3.7 lacks.

**Fix.** Annotations are no longer evaluated. No real 3.8 was run after the fix.

**Cost.** None.

**Test.** `tests/runtime/test_guest_source.py`.

**Still open.** Python 3.7 and older.
