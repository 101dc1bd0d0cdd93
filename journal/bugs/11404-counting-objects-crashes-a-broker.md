# 11404: counting objects crashed a leader's vault

State: fixed. It was never released.

**Found by** [the fourth run at full size](../where-the-time-goes.md#the-fourth-table-at-5399bbf5), at 1,351 s. No test, and no smaller run, had shown it.

**How it showed.** The vault's process of the leader ended with `SystemError: bad argument to internal function`, in `tuple(...)` over the vault's folders. Its broker then stopped, as it should, and another led 2.1 s later. Nothing was lost.

**Cause.** [Keeping collections short](../bounded-steps.md) had begun to count objects by `len(gc.get_objects())`. Python may switch threads between those two calls, and the list then holds a second reference to every object.
A tuple that another thread is filling from a generator can be resized only while it has one. Listing 20,000 folders keeps such a tuple unfinished for long.

**Fix.** The list is made, measured and dropped within one call from Python, so no other thread runs meanwhile. No other code of a server lists objects. It costs nothing.

**Test.** `test_counting_objects_spoils_no_tuple_that_another_thread_is_building` lets such a thread go on after every call. It failed before the fix.
