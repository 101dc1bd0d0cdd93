# 2404: a hidden exit 85 was excused by the next program's call

State: fixed. No release had it.

**Found by** the test of hidden exits, which failed once on a busy machine: `./timed; fallocate ...` succeeded.

**Cause.** A signal called the exit off, and process 1 heard of that late. Any call that it then got, from a process with handlers, passed for a repeat of that one.

**A first fix,** by reading alone, asked that the process still catch the same signals. A test that holds the listener up showed three ways round that: a later program with
the same handlers, one that runs beside it, and another's own exit 85.

**Fix.** [Every process that was there is a suspect](../hidden-exits.md#whose-call-it-was), until it is seen to go on.

**Test.** `tests/runtime/test_hidden_exits.py`, through `late_listener.py`. All three passed for sound before.
