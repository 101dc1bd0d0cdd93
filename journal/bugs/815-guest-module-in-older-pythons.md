# 815: `tidepool.guest` could not be imported by an older Python

State: fixed for Python 3.6, as the module now quotes its annotations. The rest of this entry is from before that.

**Found by.** Independent testing of conda environments, with Python 3.8 and 3.7.

**Cause.** Its annotations were evaluated, and subscript classes that 3.8 cannot. It also uses `:=` and native thread ids, which 3.7 lacks.

**Fix.** Annotations are no longer evaluated, and `:=` is gone. Without native ids the module does not describe its threads, and the host finds them as it does in other languages.

**Cost.** None.

**Test.** `tests/runtime/test_guest_source.py`.

**Still open.** Python 3.6 and older, which cannot leave annotations unevaluated.
