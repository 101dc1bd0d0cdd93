# 1046: a stream that was opened after the first offer was not flushed during a redirection

State: fixed.

**Found by** independent testing of the guest module. A restore kept 25 lines of 40.

**Cause.** The search for such streams walks all objects, and was made only once.

**Fix.** It is made again for each checkpoint that falls due, and otherwise in up to 1% of the time. Searching at every offer would slow workers, whose offers are all thorough, whenever a library has replaced `sys.stdout`.

**Wrong turn, found by independent testing of this fix.** A loop in Python over all objects held another thread's half-built tuple, which then raised `SystemError`. The search is now one call of C. A first try with `itertools.tee` found its own buffers among the objects, and so kept them all.

**Cost.** One such walk at each save of a program that has replaced a stream.

**Test.** `test_it_has_the_lines_of_a_stream_that_was_opened_since_the_last_offer` in `tests/runtime/test_flushing.py`.
