# 6616: the fixes of 5606, 5610 and 6601 to 6612 broke 21 of 57 plain programs and Snakefiles

State: fixed, but for the type of a set, which is a limit in the guarantees. Found by independent testing of those fixes.

Each fix sent or imposed more, and each such value could be wrong in the job.

**`Executor`.** Filters of warnings were reset at every call of a batch. A cache added a frame to each level of a recursion. A `partial`'s arrays shared memory. Relative `inputs` followed a `chdir`, and the script's own output among them caused an upload for each call. A set that was emptied from its front took quadratic time. A log file that could not be opened, a variable that could not be unpickled, an enum's value and an array's own `__reduce__` failed calls. All are fixed, and 6608's first fix was undone.

**Snakemake.** A helper's variables were replaced by copies, which broke sentinels, shared dictionaries and paths. The job now keeps its own value if that pickles alike, and names that shared a value share its copy. Only a function that takes `input` is left to a group. Comments name no file to send, and `chmod` alone does not use a placeholder.

**Those fixes broke five more.** Trying to unpickle a value at home ran its `__del__` there, which deleted a user's folder; an exception is now made without its `__init__` instead. Leaving out the files of `logging` gave calls stale inputs. Changing a list in place changed two names that were one list only in the job. A quoted `#` passed for a comment, and a shared set was checked at each reference. All five are fixed.

**A limit.** A set that keeps its order is of a subclass, so `type(x) is set` is false and `yaml.safe_dump` refuses it. We kept that, as the other order mislabelled results. Sets of whole numbers mostly stay plain.

**Attempt.** We tried to build a plain set in the caller's order, by adding its items in every possible order. For four texts and 100 pairs of hash seeds that worked 6 times. A plain set's order follows the hashes, and `PYTHONHASHSEED` takes only 4 of the 24 random bytes that Python draws. With all 24, given through a preloaded `getrandom`, only 134 of 300 pickled sets kept their order.

**Kept.** An absolute path in a cache travels as one in a variable does, and fails aloud. A file among the `inputs` that the script writes between calls, other than its own output, is sent again for each.

**Tests.** `test_what_travels_with_a_call_does_it_no_harm`, `test_a_helpers_values_keep_their_identities_and_places`, and `test_a_set_arrives_in_its_order_as_a_subclass`.

`test_a_set_arrives_as_a_plain_one` is an expected failure.
