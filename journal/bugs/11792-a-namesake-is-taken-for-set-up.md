# 11792: `json.load` was taken for the user's own `load`

State: fixed before any release. It came with the fix of [11541](11541-a-failed-set-up-is-passed-over.md).

**Found by** independent testing of the clients' fixes.

**Seen.** A module read its settings with `json.load`. Every call failed, because an unrelated module had a function `load` that used a library.

**Cause.** Each word of the failed statement was matched against every function and method of the user's.

**Fix.** A name is looked up in its module, and means only what it is bound to. A method counts only if its class is reached so. What the error's traceback shows to have been running counts too.

**Cost.** A function that is found only through a table, and had not yet been called when the statement failed, is not looked into.

**Test.** `test_a_call_gives_what_it_would_at_home[set-up that fails in the job]`.
