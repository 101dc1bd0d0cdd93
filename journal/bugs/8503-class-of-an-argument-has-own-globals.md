# 8503: a script's class that came with an argument had copies of the script's variables

State: fixed. Found by independent testing of connectors.

**Seen.** `Agent.params` did not follow `PARAMS` in the call.

**Cause.** The class was pickled with the arguments, which are copies.

**Fix.** The script's classes and functions among the arguments go in the function's parcel.

**Cost.** Such a `submit` pickles twice, and a `map` once more for each new class.

**Test.** `test_a_call_gives_what_it_would_at_home[class of an argument]`.
